# An ended stage stayed in an OPA that verifies signatures

Script: `ended_stage_stays_in_verifying_opa`.

- **Found by** a model that tested rollouts.
- **How it showed.** `issuer revoke` ended a class's first rollout, and the pilots' OPA went on enforcing it.
- **Cause.** The rollout's general release was a retirement without a signed empty bundle, which a plain retirement must have.
- **Fix.** A signed bundle is staged only if the general release has a bundle for OPA. `revoke` cannot ask for one, since nothing may hold it up.
- **Test.** The script.
- **Cost.** Such a class starts with a release for everyone. A rollout that c853730 began can still end in this way, and its pilots then fail `--max-age`.
