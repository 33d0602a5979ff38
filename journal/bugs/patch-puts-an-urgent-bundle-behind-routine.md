# A patch put an urgent bundle behind routine news

Script: `patch_puts_an_urgent_bundle_behind_routine`.

- **Found by** a model that fixed beams.
- **How it showed.** An urgent bundle of 140 KB missed the ten minutes once a patch of its class followed it.
- **Cause.** Only the steps had a claim. [Two earlier attempts](../beam-revocations-first.md) failed, since a node cannot tell whether a checkpoint came as a revocation.
- **Fix.** The issuer says so, by adding one to a `recent_bytes` that covers everything. Earlier programs plan as before. The checkpoint then has a claim.
- **Cost.** Trucks that have the bundle get the patch more slowly. A routine bundle before an urgent patch is still a known issue.
