# A spent truck stays with a stale static mirror

Script: `spent_truck_stays_with_a_stale_mirror`.

- **Found by** the model that fixed [the same fault without a budget](truck-stays-with-a-stale-static-mirror.md).
- **How it showed.** A truck with `budget=500kB` had spent its routine share when its mirror's writer died. It lacked a revocation after ten minutes.
- **Cause.** Only `heartbeats` shows staleness, and `Poller::turn` fetches it only while routine data is paid for, or the node awaits one.
- **Fix.** None tried. Upkeep pays for about one request in seven minutes at that budget, so checks would have to come from the probes.
  Once those ran out, each check would delay a poll of a healthy mirror.
