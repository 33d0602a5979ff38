# A lost floor was rebuilt at a scheduled version

Script: `lost_floor_guesses_staged_version`.

- **Found by** a model that tested rollouts.
- **How it showed.** A truck that lost its floor showed tomorrow's version as active, and never took the revocation before it.
- **Cause.** The start took the highest cached version with the active bytes as a minimum. The node took that minimum as proof that the terms had been
  met.
- **Fix.** See [the same guess after damage](damaged-statement-raises-floor-to-stage.md).
- **Cost.** That of [the same fix](damaged-statement-raises-floor-to-stage.md).
