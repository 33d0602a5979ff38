# A spent truck waited up to an hour to ask a gateway of an earlier release

Script: `spent_truck_ignores_restarted_old_gateway`, which takes half an hour. A Rust test now covers it.

- **Found by** a model that tested the links.
- **How it showed.** After 18 minutes beside a c62db97 gateway, which then restarted with a revocation, a spent truck sent no report in 600 s.
- **Cause.** Only a notice shows an earlier release the inventory, and the pauses between notices double up to an hour.
- **Fix.** While such a peer shows a digest that has not been looked into, or newer releases, the pause is at most 4 minutes. A ration that
  started afresh with the peer would have let a false restart drain upkeep.
- **Test.** `a_spent_truck_that_has_long_been_beside_...` in `driftcast-core/tests/core/wires/budgets.rs`.
- **Cost.** Up to one inventory of upkeep every 4 minutes, while that gateway keeps getting releases.
