# A bundle that was made urgent stayed backlog on a beam

Script: `bundle_made_urgent_stays_backlog_on_a_beam`.

- **Found by** a model that tested the fixes to beams.
- **How it showed.** A bundle of 60 KB was published routinely and then with `--urgent`. Routine news arrived in ten minutes, and it did not.
- **Cause.** The issuer set `recent_bytes` to 0 for every empty step, as if all devices had the bundle.
- **Fix.** A release that repeats the previous bundle keeps its `recent_bytes`, [for two hours](old-bundle-made-urgent-goes-before-a-new-revocation.md). Rollbacks and halts keep 0.
- **Cost.** Trucks that have the bundle hear the statement less often.
