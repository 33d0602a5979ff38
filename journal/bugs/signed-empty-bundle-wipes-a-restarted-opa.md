# A signed empty bundle without roots wipes an OPA at each start

Script: `signed_empty_bundle_wipes_a_restarted_opa`. The bug is open.

- **Found by** a model that asked whether the probe also spares an OPA that verifies signatures.
- **How it shows.** A signed class without roots is retired, and stays in OPA's config. OPA loses all the data that it was given before its first request, with or without `persist: true`.
- **Cause.** Such an OPA refuses the device's unsigned probe, so it gets the operator's empty bundle. That claims all data, as the class's own bundles did.
- **Not built.** The operator would have to sign a probe and a plain empty bundle too, and the retirement would have to carry all three. Taking the class out of OPA's config ends the loss.
