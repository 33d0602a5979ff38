# A holder with room enough could not serve a newcomer

Scripts: `holder_evicts_its_checkpoint_for_an_old_patch`, `rejecting_gateway_does_not_relay`.

- **Found by** models that tested large bundles and a cluster.
- **How it showed.** New devices stayed `fetching` behind a gateway that had a tight cap, or whose check rejected the release.
- **Cause.** Old patches got room before any checkpoint. A gateway that rejected a release counted as behind, and so never fetched
  for others.
- **Fix.** Room for neighbours goes to recent steps, held checkpoints, lacked checkpoints and old steps, in that order. A
  rejecting device fetches for others.
- **Test.** In `crates/driftcast-core/tests/core/superseding/room.rs`:
  `a_cramped_holder_keeps_its_checkpoint_rather_than_fetch_an_old_patch` and
  `a_gateway_that_rejects_a_release_still_brings_a_newcomer_to_it`.
- **Cost.** Under a tight cap, a neighbour that is behind may get the checkpoint instead of a large patch.
