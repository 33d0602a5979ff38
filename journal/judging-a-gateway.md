# A truck judges a gateway by what it delivers

## The problem

A truck [left its gateway](finding-a-gateway.md) only for silence or for stale heartbeats. Six stories kept a revocation from it for over ten minutes beside a
healthy gateway. They had three causes.

1. Heartbeats stood in for delivery. A gateway with a full disk, one fed by another truck, and a hostile one all pass heartbeats on.
2. A budget paced each single try, from the first. A truck with 99% of its budget left waited ten minutes between two addresses.
3. A heartbeat's age counted from its arrival at a link, so a restart or a second-hand copy made it young.

## What was chosen

`udp/search.rs` says when to try the other addresses, `udp/trial.rs` which is better, and `udp/lookups.rs` when to ask the name server. The options were weighed on paper.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| When is a release overdue? | After a minute without a symbol | One symbol a minute, or another class's data, would keep a truck for ever. | After a minute, unless it comes fast enough to be whole in five. Releases, urgent bytes and routine bytes are watched apart. |
| Who wins a trial? | Whoever brings a symbol | On a slow path every gateway does. | One that brings over twice as much of what matters most. Ages count only if neither brings anything. |
| In which order? | By a counter over the other addresses | The list changes with each move, so two bad gateways could share a truck. | A circle that each truck shuffles once. |
| How does a budget pace tries? | A pause after each | The first failure costs the ten minutes. | `udp/thrift.rs`: a tenth of the budget, of which six hours' worth may go at once. An overdue revocation gets its round regardless. |
| What is a heartbeat's age? | The lag beyond the least that was ever seen, which needs no clock | A gateway that delays every heartbeat would fool a new truck. | The age that status shows, or else the time since it came. A stored one that nothing dates is the oldest. |

A truck with `confirm` asks 20 s after its heartbeat has reached that age. Without the slack it would just miss the heartbeat signed at that moment, and ask every
14 minutes instead of 15.

## What it costs

An idle truck pays no more. `bench/cellular.py` gave these megabytes a month, in one run of 30 minutes each:

| Options | Before | After |
|---|---|---|
| none | 14.78 | 14.78 |
| `confirm=15m` | 4.78 | 4.67 |
| `confirm=15m&nat=10m` | 1.32 | 1.32 |

The one difference is about one poll in the run. A gateway keeps nothing more for each truck.

- A download that takes over five minutes, and [does not fill the link's rate](bugs/slow-download-draws-every-gateway.md), now causes rounds, of about 700 bytes for each other address, at pauses that grow from one minute to eight.
- If the issuer's clock is minutes behind the others, every heartbeat looks old. Trucks then make a round every eight minutes, and ask for up to twice the heartbeats.
- Lookups no longer come out of the probes' share while the budget is not spent, so a day without coverage can take an eighth of a budget more.

## What is left

- A gateway that hides a release is found out only by a heartbeat, which led to [spot checks](bugs/hidden-release-waits-for-the-next-confirmation.md).
- After hours of vain rounds or lookups, a small budget slows them beyond ten minutes. At 300 kB, lookups keep their pace for over two hours.
- A gateway of an earlier release still claims a fresh heartbeat after its restart.
