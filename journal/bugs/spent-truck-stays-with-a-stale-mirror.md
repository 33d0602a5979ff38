# A spent truck stayed with a stale static mirror

Script: `spent_truck_stays_with_a_stale_mirror`.

- **Found by** the model that fixed [the same fault without a budget](truck-stays-with-a-stale-static-mirror.md).
- **How it showed.** A truck with `budget=500kB` had spent its routine share when its mirror's writer died. It lacked a revocation after ten minutes.
- **Cause.** Only `heartbeats` shows staleness, and `Poller::turn` fetches it only while routine data is paid for, or the node awaits one.
- **Tried, and kept.** Upkeep now pays for the check too, if the name has several addresses and it has paid for this turn within four minutes. By its share of the refill, 1 MB should have been enough.
  It is not: with 2 MB and `poll=2s`, a spent truck's polls mostly came 420 s apart, as probes. Of seven runs in which its upkeep ran out, five left the stale mirror after 630 to 900 s, and two not in 1,200 s.
  0.2.0 did not leave it in either of two runs. The script for that failed by chance, and was deleted: `spent_truck_with_upkeep_stays_with_a_stale_mirror`.
- **Fix.** Quick polls had emptied upkeep, and the check waited behind them. It now goes every four minutes from the [probes' own claim](../ledger.md), which no poll can empty, while that is over a quarter full.
- **What remains.** A small budget cannot keep that up. A heartbeat and a poll every four minutes are 360 times 1.2 kB, or 86% of that budget, so they would have to come before all routine data.
- **Not chosen.** To change address at every poll needs two polls, which is fourteen minutes, and a new connection for each. To fetch the heartbeats in place of the head
  misses a delegate's revocation, if the delegate runs no daemon.
