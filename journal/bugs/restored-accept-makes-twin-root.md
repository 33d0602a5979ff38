# `accept` on a restored issuer made a twin root

Script: `restored_accept_makes_twin_root`.

- **Found by** a model that tested the operator's tools.
- **How it showed.** A backup held a signed `next-root` that was later given up. After the restore, the `accept` that status advised split the fleet.
- **Cause.** Only `propose` guarded against a forgotten root.
- **Fix.** A proposal names the restores that its guard allowed for, and `accept` refuses any other without `--unheard`. One key's note no longer vouches
  for an epoch that other holders could have ended without it.
- **Test.** The first two tests of `driftcast-issuer/tests/twins.rs`.
- **Cost.** A new flag of `accept`.
- **Limit.** In the first epoch, a key that has lost its note and one stale gateway still allow a second root. Nothing tells that from a fleet that never
  rotated, whose rebuild must work with a gateway alone (`gateway_without_heartbeat_stuck_in_doubt`).
