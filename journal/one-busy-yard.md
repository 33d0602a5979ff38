# The default day is one long chain of busy yards

[the-whole-day.md](the-whole-day.md) describes the present threads.

## The problem

`day` must simulate in 45 s, and took about 100. Half of its CPU time was threads spinning, so the work was not the
limit. I guessed that the chain was yards with too little junk to be shared out, and the issuer's stamps.

To find out, I logged each party's thread, start, end and the party that released it, walked back from the last, and kept
only the `perf` samples on that path. The logging was not kept. The path had 4,314 parties for 4,320 windows, and no gaps:
trucks carry the dependency from one yard to the next. On 20 threads of a busy machine it was 83 s:

| On the path | Seconds |
|---|---|
| Waiting for a helper to finish a listener | 20 |
| Off the CPU: stamps, hostile frames being prepared, locks | 9 |
| The channel's own work: turns, and queueing frames for listeners | about 9 |
| Listeners that the thread ran itself, mostly junk, with a flat profile | the rest |

Half of it lay in the hour and a half in which the two large bundles spread. The issuer's party was 9 s of it, so the stamps
were a small part. The yards that were shared out mattered more than those that were not.

## What a round costs

A *round* is one catching-up of a channel's members. There are five million, and 660,000 of them owe over 500 frames. A typical one,
of 730 frames among 12 members, took 85 µs on one thread. Shared out it took 65 µs, and the members' times added up to 230.
Each thread hashes the same forgeries for itself, and a device's state has to follow it from core to core.

## What was tried

All variants write the same record. The first rows are single runs on 20 threads of a machine whose speed drifted by a third, so
they show only that the obvious step was not enough.

| Step | Result |
|---|---|
| Before | 71 s |
| Devices stay on the thread that last ran them; helpers spin on the list of offers, and stay awake when a window closes; rounds are shared from 400 frames | no gain seen |
| With up to 20 helpers awake, a smaller table of stamps, and hostile frames prepared on all cores and read 16 ahead | 55 s |

Two thirds of the time in `transmit` was one instruction, the atomic increment that
shares the frame, because it waits for the earlier writes to inboxes that other cores hold. All arrivals are now made before
any is queued.

These ran in turn on 32 idle cores of an older EPYC, three times each:

| Helpers kept awake | Least frames to share | Seconds |
|---|---|---|
| `a0aeb75`: 8 | 1,000 | 101.8, 97.3, 97.6 |
| 12 | 300 | 70.0, 69.2, 67.9 |
| 24 | 300 | 66.6, 65.0, 63.2 |
| **24** (`f9e9556`) | **150** | **62.9, 62.7, 61.2** |

A limit of 60 frames was no better than 150, in one pair of runs. CPU time fell too, from about 1,550 s to about 1,260.

On a newer EPYC, idle, seeds 1 to 3 took 54, 49 and 59 s.

Fat LTO with one codegen unit gave 66.1, 60.7 and 58.9 s against 70.3, 62.3 and 64.7. That is 5%, for a build of 134 s in place of 59,
which everyone who installs would pay. It was not adopted.

## Lookahead after all

I had written that devices in one channel have no lookahead between them. That is true of turns, but a frame takes 5 ms to arrive and
3.7 ms to send. So when a listener catches up, all that it will hear in the next 5 ms is already in its inbox, and it can go on until it has
a frame of its own (be14f78). A round beside one sender then covers three frames in place of one. Nobody may run ahead beside the issuer,
since hostile devices know at once what it publishes.

I expected 30 to 40%, taking most of a round for the cost of handing it out. On the oldest processor it gave 5%: 66.0, 66.4 and 65.9 s
against 71.2, 69.3 and 69.2, in turn, with the same record. On the newest, one pair of runs gave 39.0 s against 45.8, but three pairs two
hours later gave 56.4, 56.3 and 57.2 against 66.4, 54.2 and 55.5, with 3 to 17% less CPU time. So the gain there is not shown, and the target is still missed.

Timers on the critical path of seed 1, on the newest processor, show what is left of 38 s:

| On the path | Seconds |
|---|---|
| The slowest member of each shared round (the mean member takes 12) | 21 |
| Handing rounds out and collecting them | 6 |
| Rounds too small to share | 3 |
| The channels' own work, and the issuer's party | 8 |

So over half is now one device's own receive path, on 470,000 rounds. More threads cannot shorten that.

A quarter of all CPU time was idle helpers reading the clock, and I guessed that this slowed the threads on the same cores. Reading it
256 times less often gave 46.0, 46.5 and 51.7 s on seed 3, against 49.4, 45.8 and 46.1. It was not committed.

## Not built

- **Running ahead on a guess.** Most listeners never answer, so the channel could assume so and go back when one does. That needs
  a snapshot of a node, with its disk and its jobs.
- **A least reaction time in the protocol.** It would make rounds longer, but slows real devices for the simulator's sake.
- **A finite stock of forgeries.** Their hashes could then be cached for good, but the scenario says that they are ever-different.
- **One table of stamps for all threads.** All listeners need the same hash at the same moment, and fetching it from another core
  should cost about as much as computing it.
