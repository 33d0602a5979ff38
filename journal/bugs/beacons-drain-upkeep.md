# Beacons left the smallest budget no upkeep for a short pass

Script: `beacons_drain_upkeep`, which a Rust test now covers.

- **Found by** a model that tested the links.
- **How it showed.** With `budget=100kB` and multicast's headers, 7 of 7 trucks that had started three times missed a pass of 10 s.
- **Cause.** Beacons cost 23.8 KB a day, upkeep refills by 19.7 KB, and they could take it to zero.
- **Fix.** Beacons leave the last quarter of upkeep for answers.
- **Test.** `beacons_leave_the_smallest_budget_...` in `driftcast-core/tests/core/reserves.rs`.
- **Cost.** On such a budget a beacon comes about every 5 minutes, and not 4.
