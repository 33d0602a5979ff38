# A beam by the frame, in one order of priority

This replaces the weights and timers of [beam-shares.md](beam-shares.md). Its floors stay. Figures are simulated seconds unless they say otherwise.

## The problem

Nine in ten of the slowest 1% of `day-real`'s trucks are served by the beam, and nearly half of their wait was whole cycles of other
classes. A revocation's weight also faded within hours, so in `sat-late` it shared its lane with every later step.

`day-real` takes 5 to 20 minutes, and its C99 rests on about five trucks. `bench/beam_day.py` has the same releases, and 500 trucks that hear
only the beam. Its C75 stands for the day's C99: 5.93 against 5.68 before this work, as means of seeds 1 to 8.

## Each change by itself

| `beam_day.py`, mean of seeds 1 to 8 | C50 | C75 | C99 |
|---|---|---|---|
| Before | 4.13 | 5.93 | 11.2 |
| Turns by the frame, with the old shares (a trial that was not committed) | 4.15 | 5.00 | 9.5 |
| And the order of priority, which is `capsules=off` | 4.17 | 5.04 | 9.5 |
| And capsules that are cut for one step | 3.49 | 4.30 | 7.3 |
| **And capsules that are cut for all recent steps** | **3.37** | **3.93** | **6.0** |
| And `newcomers=off` | 3.22 | 3.74 | 5.5 |

On seeds 9 to 16, which were run only at the end, C75 went from 5.90 to 3.96. The order of priority gains nothing here, since these revocations are young.
`newcomers=off` gains little, since the 24 KB class is a whole bundle until its first patch.

**Revocations minutes apart** are slow because up to 39% of the pairs are then two steps behind. On seed 5 their C75 went from 7.5 to 5.3.

## The whole day

| Truck C99, `--hours 3` | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Mean |
|---|---|---|---|---|---|---|---|---|---|
| 768c490 | 6.52 | 4.41 | 5.84 | 5.86 | 3.93 | 7.16 | 5.82 | 5.86 | 5.68 |
| 9d65ae01, which also has changes to other links | 3.96 | 3.29 | 3.86 | 3.90 | **4.41** | 5.89 | 4.23 | 4.85 | 4.30 |

That misses a mean of 3.5 and a worst of 4.5. Seed 5 is worse than it was, and so is `route-bans` on seed 1, at 305 against 139.
Seeds 6 and 8 are far over their beam-only 3.8 and 3.5. On seed 6 that was [the radio](yard-edge.md).

By arithmetic, a truck that is one step behind needs 2.75 frames of 0.63 s at two thirds of the beam, and 1 s for latency and activation, which makes 3.6.
The other third is the floor of the 24 KB class (21%), `route-bans` (10%) and the revocation's plain lane (3%). I guessed that the floors had much to spare.
`bench/beam_minimum.py --trucks 200` showed little, on an early build of this schedule. These are C99 / the slowest truck, at 20% loss:

| MTU | 1.5 KB | 6 KB | 24 KB | 85 KB |
|---|---|---|---|---|
| 200 | 434 / 515 | 512 / 581 | 554 / 607 | 563 / 574 |
| 340 | 287 / 307 | 471 / 508 | 497 / 527 | 515 / 537 |
| 1,400 | 339 / over 720 | 414 / 454 | 518 / 535 | 477 / 493 |

## Turns

Only revocations take turns by the frame. If every lane did, a short pass would bring only the first frame of each.
Two faults showed on the way. A frame in the middle of a cycle must not move the queue's clock, or two wide lanes shut out a thin one:
`fast-beam` took 491 s. And the statement that opens a pass must be free, or its class comes last in every pass.

## Routine releases after a revocation

Urgent C99 / the worst routine C99, on seed 1. The second fleet is `sat-late` with lists of 600 and 170 KB, so that the tolls' floor takes 60% of the beam.

| | `sat-late` | The second fleet |
|---|---|---|
| Before | 42 / 69 | 39 / 52 |
| The shortcut's plain lane gets the rest, and floors go cheapest first | 40 / 168 | 29 / 145 |
| The shortcut's capsule gets the rest, and floors go first to its class | 12 / 154 | 37 / 108 |
| No shortcut | 19 / 97 | 23 / 33 |
| The shortcut's stream also takes over the floors | 16 / 109 | 45 / 174 |
| The same, unless one capsule holds the whole stream | 16 / 111 | 19 / 117 |
| **And a small change's statement comes every 15 s** | **17 / 96** | **19 / 112** |

I had not foreseen the tail of a shortcut. A truck leaves with the revocation alone, and lacks five steps at the next one.
The last row was chosen on seeds 4 and 5, where the tolls took 150. With it, seeds 1 to 8 give 12.3 to 16.7, and at most 102 for routine releases.

There is a price. Only one of `sat-late`'s two lists can have a floor for newcomers. It is now the revocations, and was the tolls for most of the time.
By arithmetic a newcomer then needs about 45 minutes for the tolls.

## When a revocation has a capsule

Shards and plain symbols do not add up, so a capsule slows every listener beyond its reach.

| Rule | `sat-newcomers` | `sat-feed` |
|---|---|---|
| Whenever it reaches four typical changes | 419 | 283 |
| Only with 70% of the share, and six typical changes | 174 | 90 |
| The same, with eight versions (ece62b41) | 174 | 110 |
| **The same, with eight typical changes** | **174** | **82** |

By that rule, two revocations within half an hour went out without a capsule once the log was over 4 KB. So a capsule now also goes out if it reaches
twice the typical change, and eight of its largest steps. `sat-feed`, whose steps are uneven, stays at 82. With three typical changes and no part kept for plain symbols it took 299.

## What the floors leave

`beam_day.py` now brings each truck up to date by wire before it leaves. Before, late in a day, most were a whole day behind.

| C75 of `beam_day.py --trucks 200`, mean of seeds 1 to 8 | |
|---|---|
| As it is | 3.91 |
| Shards cut for one step only | 3.94 |
| That, and small changes get only their floors | 3.87 |

Neither was kept. The first gains 0.2 s for trucks one step behind, and loses 0.7 s for those two behind. The second slows routine changes for 0.07 s.

Late in a whole day the beam is far slower. With `--hours 24 --from-hour 11 --trucks 100`, seeds 1 to 3 had a mean C75 of 6.9, and 5.9 with every limit on capsules relaxed.
The rule that was kept took seed 1 from 6.5 to 5.7.
The floors are the cause. On seed 1, shards have 75% of the beam after an hour, 60% after 8 hours and 32% after 16. By then the 44 KB log of `route-bans` has 33%, the
24 KB class 21%, and the revocations' own log 8%. Each of those keeps ten minutes for some listener, so none was lowered.

One design would escape this, and was not built. A frame could be the sum of a shard and a floor's symbol, since each of its two audiences knows the other's half.
By arithmetic that gives a C75 of about 3. But 3f2bd40 could read none of those frames, and would lose its ten minutes.

## The fountain's haste

A model that tested the beam gave one of 20 classes 60 revocations, 25 s apart. The fountain took 95% of the beam, and trucks that had fallen behind
its reach needed 1,400 s. The steps to the newest revocation now keep their floor, and so does a checkpoint that has just moved past them. Those trucks need 518 s.

## What got worse

- `survey --only beam --seed 77000 --count 300` has 49 of 60 fleets near the limit, where it had 57. None breaks a promise, and the mean of urgent C99 is unchanged.
  Routine releases of a revocation's class take two to five times as long, and one fleet's newcomers took 412 s in place of 112.
- 3f2bd40 has only the plain lane's floor beside a capsule. With real daemons its mean went from 4 s to 65 s. `capsules=off` is for such fleets.
- The code is larger: about 1,570 lines and 52 constants, from about 1,070 and 47. The urgent weight, the lull and its two timers are gone, but capsules and shortcuts brought rules of their own.

## Two tests that ask less

A second reader found both weaker. Each measured the old order, and the new one cannot pass it.

- Beside a small routine release, an urgent one must have over 800 frames of 1,000, where it had to have 850. Small changes now come before it, with up to a tenth of the beam.
- A bundle that is over an hour old keeps 10 to 25% of the beam beside a revocation, where it had to fall under 2%. That is its floor, which now comes first.
