# After new keys, a spent truck asked its mirror only for heartbeats

Script: `spent_truck_asks_only_for_heartbeats`.

- **Found by** a model that tested budgets under random releases, rotations and kills.
- **How it showed.** A truck with `budget=1MB` and 335 kB left lacked a small revocation after ten minutes. The keys had been rotated twice, and each
  request was for `heartbeats`, which it then refused. With 500 kB, one rotation was enough to delay a revocation for 14 minutes.
- **Cause.** After a root the node `awaits_heartbeat`, so `Poller::turn` fetches heartbeats in place of the head if the last try was over 30 s
  ago. Once upkeep is spent, turns are minutes apart, so that holds at every turn. The head, which names the next root, is never read.
- **Fix.** A poll that gave its turn to heartbeats follows them at once, as a probe if upkeep is spent. It is not put off again, except once
  to judge a new server. The script's revocation now takes five to seven minutes.
- **Cost.** One probe for each such turn. If the probes are spent too, the poll waits for the next turn.
