# One protocol on a metered wire

## The problem

In `patchy-cell`, 100 trucks with 1 MB a day have coverage half of the time. A revocation had a C99 of 53 to 82 s on seeds 1 to 5, and ordinary
releases broke the ten minutes on every seed. The record showed why: gateways and trucks sent about 1 MB a day, nearly all of it to peers that were out of
reach. An unspent budget retried every 2 s, as if bytes were free. Once that had spent it, the wire switched to a second protocol, with timers of its own,
which carried no routine release at all.

Two more faults had the same shape: the budget was a switch, and decided nothing before it ran out. A truck that took one class spent its day on three maps
that it would never use. And a long release of its own took every byte, so that a short one waited for the refill.

## The design

- **Tries.** There is one report timer, spent or not. On a wire that costs either end a budget, the pause doubles until something verified comes.
- **Probes.** From the fifth, a try is paid as `Traffic::Probe`. The meter limits those to 22% of a day, and never pays them from what the reserve keeps.
- **Admission.** A payload is asked for by its urgency, its signed size and whom it is for. [`budget/admission.rs`](../crates/driftcast-core/src/node/link/budget/admission.rs) has the rules.

| How to share the probes' quarter | Why not |
|---|---|
| A fixed pause for each wire | The node does not know which wires share a budget. It would also be 19 s at 1 MB, with no burst, and one lost probe misses the 25 s. |
| A bucket that says yes or no | When it is empty, the wire that is polled first takes every probe. |
| A pause that grows as the bucket empties (chosen) | Eight peers each get over 90% of an equal share, and one peer has twice the lasting pace for two hours. |

The first two were reasoned through and not built.

## What each change gains

`patchy-cell`, seed 1, with one change switched off at a time. The bytes are the mean, over the links, of the median device's sending in a day.

| | Revocations' C99 | Worst ordinary C99 | KB a day |
|---|---|---|---|
| Before | 53 to 82 s over five seeds | over ten minutes | about 1,000 |
| All | 13.6 s | 21.8 s | 400 |
| Without the pauses, so that only the meter limits probes | 30.0 s | 58.8 s | 528 |
| Probes have an advert | 19.5 s | 19.8 s | 402 |
| A silent peer is still sent statements | 15.8 s | 18.0 s | 470 |
| A statement is repeated until it is acknowledged | 15.9 s | 16.1 s | 433 |
| Reports have pages as on a free wire | 15.3 s | 16.4 s | 402 |

Differences of 2 s are chance. Most of the 400 KB are heartbeats, which the simulator's wires send each minute. Pages matter with many classes: with 32, a
release of 10 bytes cost 2.8 KB, of which 2 KB were pages that said nothing new.

| Other change | Before | After |
|---|---|---|
| An idle month with `confirm=15m&nat=10m`, measured by `bench/cellular.py` over 30 minutes | 12 MB | 1.32 MB |
| Only a device's own classes: 38 KB after three maps of 3 MB | over 20 minutes | under 1 s |
| A long payload leaves a third of the general bucket: 30 KB after 300 KB | waits for the refill | under 1 s |
| A relayed revocation may have what the reserve holds above half, and not a third of it: 45 KB at 1 MB a day | not fetched | under 1 s |
| The issuer keeps the latest revocation beyond its 16 versions: a gateway that caught up from a parcel | cannot offer it | under 1 s |

## Haste

With all of that, `patchy-cell` had a C99 of 18 s, where 10 s was wanted. A truck that comes back is found by the next probe, and an even share of 22% sends one every 14 to 28 s.
One every 6 s would take most of the budget. But nearly all probes have nothing to bring, and the end that holds a revocation knows when one has.

So a silent peer that lacks a revocation is tried in *haste*, from the general bucket, at the pace at which an hour takes a quarter of it.

| How to bound it | Why not |
|---|---|
| A deeper burst for all probes | Idle probes use it up before the revocation comes. |
| So many bytes for each revocation | A peer that has gone for good would take a computed 70% of the budget, with one revocation an hour. |
| The first hour of each silence (chosen) | It needs no state, and only the peer can start it again. |

Only the last was built. Haste stops once the general bucket has lost a third, so many silent peers hold up no download. A peer that is known to pay for what it hears gets none.

The C99 on seeds 1 to 5 is 8.2, 8.0, 9.1, 7.4 and 10.2 s, and one seed still misses. A day of silence still takes under a quarter of the budget.

This helps where the holder has the budget and can reach its peer, as in the simulator. A truck behind a NAT must find its gateway by its own polls, and those have not changed.

## A budget that is too small

The daemon warns of a budget whose upkeep cannot pay for a poll of each peer every five minutes, or whose locked reserve cannot pay for four frames. The sizes are computed from the meter's shares and the cost
of a poll, and not measured. That cost is 265 bytes if the NAT forgets the truck between polls, and 75 if not. A mirror's 360 bytes are worked back from the 500 kB under which its link skips polls.

A refusal was the other choice. It would stop a truck that runs today, and a slow revocation is better than none.

## The order of revocations

A truck that has long been away lacks a revocation in nearly every class, and took the shortest first. At 4 kbit/s, the latest (28 KB) came after 30 older ones of
4 to 18 KB, in 1,111 s. Counting each as longer by the square of its place made that 382 s. The sender still put the shortest of the four requests first; with the asker's
order it is 117 s. All 31 take 1,103 s either way. Strictly newest first would let one large revocation hold up every small one. Weighing by age needs a clock, and
cannot tell apart revocations of one hour.

## What failed

- **Keeping the third for short payloads, and nothing more.** On 100 kB a day, idle reports take the whole refill, so a long release stopped at 5.9 of 25 KB. Holding back had
  silenced those reports. Long payloads are now sure of 60% of the refill; with 40% the release reached 21 KB.
- **Doubling the pause for a spent peer by its unanswered probes.** Each answer started that again. A gateway that lacked a payload itself then sent a spent truck 1.7 MB a day.
  The pause now goes by tries since something was verified, and routine news does not count.
- **Showing the whole inventory whenever a request for a revocation went unanswered.** It found a withheld revocation's successor, but with 64 classes and small frames it cost 2.7 KB
  a time. Now only that class's page goes, and only for a payload that has brought nothing.
- **Counting silence against a payload.** After seven probes it passed for withheld, and was asked for one frame a contact.

## What was not done

The meter still has four buckets, and [one share](budgets.md#one-share). A beam repeats verified urgent data for ever, and a stranger can ask for it for ever, so only something that nobody can forge may open
the last of the budget. Two buckets would need another answer to that, and none was built. So the code grew: the second protocol's 180 lines went, and pacing, admission and probes came.

Three limits stay, each the price of a hard cap. A guest's junk is on the bill, so it must be paid from something. A spent gateway cannot tell a truck that will meet two more from one that
would empty its reserve in vain. And a disk that takes no write cannot tell a restart from a new day.
