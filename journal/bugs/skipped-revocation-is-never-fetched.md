# A gateway that skipped a revocation never fetched it

Script: `gateway_that_skipped_a_revocation_never_fetches_it`.

- **Found by** a model that tested gateways and mirrors.
- **How it showed.** A gateway was down while a revocation and then a smaller routine release were published. Its truck's check rejected the routine
  release, and the truck kept the revoked bundle, although the issuer still offered the revocation. It was the same for a new gateway after a
  revocation that was a patch, for a gateway that reads a mirror, and for readers of the gateway's `--serve`.
- **Likely cause.** The gateway fetches both, and gives the revocation up once the successor is active. `Class::seeks_shortcut` asks only for a
  statement, and only if the bytes can be cut from what is held. Nothing fetches a shortcut's payloads, even when a truck needs them.
- **Fix.** None yet.
