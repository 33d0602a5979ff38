# The simulator's figures for 0.3.0

[Performance](../docs/performance.md) has the summary. Figures are simulated seconds.

## The method

The earlier figures were of several builds, and seeds 9101 to 9108 had been used to choose between changes. So every case on that page ran again on seeds from 31001, which were fixed before the first run.
No run was left out, and the referee passed each one. `bench/beam_day.py` does not run the referee.

Most runs are of `abd70654`. The core then gained fixes to budgets and to given-up ids. With those, at `3530df85`, thirteen runs were made again and gave the same C50 and C99: all of `patchy-cell`, and one seed each of `day-real`, `day-secret`, `sat-late`, `sat-5min` and `sat-1min`.
`day` on the fresh seeds and the survey ran on that later build.

Processor time allowed only four seeds of `day`, two of `day-staged`, one of `list-week` and 300 fleets of the survey. An earlier build had 71% of 1,000 fleets near their limit, with 49% of the sensors'.
A run of `day-real` takes three to eight minutes of one core. For the shortened sets I took seeds on which it had run fastest.

| Trucks' C99 | 31001 | 31002 | 31003 | 31004 | 31005 | 31006 | 31007 | 31008 | Mean | Target |
|---|---|---|---|---|---|---|---|---|---|---|
| `day-real` | 2.64 | 3.14 | 3.32 | 3.39 | 2.83 | 3.51 | 3.54 | 3.23 | 3.20 | 3.2 |
| `day-secret` | 3.17 | 3.40 | 2.92 | 3.58 | 3.22 | 3.85 | 3.48 | 3.38 | 3.37 | 3.52 |
| The same with new keys | 3.43 | 4.22 | 3.26 | 3.95 | 4.95 | 3.92 | 4.07 | 4.41 | 4.03 | 3.52 |
| After hour 11, C75 | 6.94 | 4.10 | 3.63 | 4.98 | 4.64 | 4.15 | 3.97 | 5.78 | 4.77 | 4 |
| `sat-5min` | 4.45 | 4.94 | 5.27 | 5.20 | 4.89 | 4.27 | 5.58 | 5.34 | 4.99 | 5 |
| `sat-1min` | 15.6 | 16.4 | 17.7 | 17.1 | 16.0 | 18.0 | 15.1 | 18.5 | 16.8 | 18 |
| `sat-10s` | 90.8 | 96.4 | 101 | 99.2 | 104 | 104 | 85.8 | 92.3 | 96.6 | 90 |
| The same with 300 KB | 92.5 | 99.7 | 93.7 | 106 | 99.5 | 98.8 | 90.7 | 89.1 | 96.2 | 90 |
| `sat-10s-small` | 43.0 | 54.1 | 48.6 | 45.6 | 44.2 | 47.7 | 53.4 | 47.9 | 48.0 | 96 |
| `pass-1min` | 0.95 | 0.99 | 1.24 | 0.95 | 0.98 | 0.97 | 1.14 | 0.99 | 1.03 | 1.5 |
| `pass-10s` | 1.12 | 1.05 | 1.10 | 1.12 | 0.94 | 1.03 | 1.00 | 0.98 | 1.04 | 1.5 |
| `sat-late` | 11.9 | 11.2 | 11.7 | 14.8 | 11.8 | 13.3 | 11.6 | 12.7 | 12.4 | 10 |
| `sat-classes` | 60.0 | 98.9 | 60.4 | 71.5 | 56.6 | 79.1 | 75.1 | 86.4 | 73.5 | 80 |
| `patchy-cell` | 11.5 | 13.8 | 7.47 | 9.85 | 8.37 | 7.97 | 8.21 | 9.35 | 9.56 | 10 |

The means of `day-real` and `sat-5min` are 3.2003 and 4.993. Their standard errors are 0.11 and 0.16, so both are at their targets, and neither is clearly under.

On seeds 1 to 3, `day` has 2.74, 2.63 and 2.85. The first version had 4.43, 4.78 and 5.21 on the same files, in an earlier measurement.

## After hour 11

[Riders](riders.md#what-they-gain) blamed the other classes, from traces. To measure that, I ran the same trucks and revocations with every other class left out.

| Mean C75 | All trucks | Those that lack one revocation |
|---|---|---|
| As it is | 4.77 | 3.99 |
| With no other class | 3.77 | 3.17 |

So other classes cost 1.0 s even with riders, and the target of 4 allows them only 0.2. Another 0.6 s comes from trucks that lack several revocations, which are a fifth of the cases. On seed 31001 they are over half, and even a beam of revocations alone needs 5.25 s.

## Secret classes

`day-secret` dates its keys a day before the run. An earlier form signed them as the run began, and the case was changed after that form had missed the 10% on one seed. Both are real situations, so both were run.
For the second, `begun_at` in the lab's `harness/secrets.rs` was changed to subtract nothing.

| The beam in the first hour after a revocation, on seed 31005 | Its capsule | The keys |
|---|---|---|
| In clear | 73% | |
| Keys that are a day old | 67% | 6%, as a minimum share for trucks that slept through the eviction |
| New keys | 26% | 41%, as a capsule of 3.9 kB |

I first counted all shards together, found 67% in both secret forms, and could not explain the loss. Counting them by class showed the second capsule. It kept that share until the next revocation, 97 minutes later. On this seed the two took 5.30 and 2.87 s. On seeds 31002 and 31008 the second also lost over a second, which was not traced.

So the target is met on a day without an eviction, and missed just after one. A truck that lacks the new keys needs them before it can read the revocation, and a beam cannot know how many do. A smaller share for older keys was not tried.

The bytes cost something too. A capsule of 20 ids grows from 523 to 547 bytes. With 300 trucks, `bench/beam_day.py` has a mean C75 of 3.27 in clear, 3.46 with secret classes and no eviction, and 3.57 with 100 evictions that are a day old.
That is 9% for trucks that have only the beam, which is more than the whole day's 5%.

## `patchy-cell`

Two seeds miss the 10 s. Of the six trucks that took longer on them, five had been out of coverage for over an hour, which is when [haste](metered-wires.md#haste) ends and only the slower probes remain.
The sixth took 11.5 s after 23 minutes, and was not traced. A longer haste would pay for longer for each truck that has gone for good. It was not tried.

## `sat-10s` and `sat-late`

Both miss by about as much as before, and were not traced again. [Streams](streams.md#a-list-of-300-kb) and [units](beam-units.md#sat-late-stays-far-above-10-s) have the measured causes and the trials.
A list of 1 MB is no slower than one of 300 KB, and every size is at about twice its limit.

## Radio cases that look worse

The last table was of seeds 1 to 5, on a build from before 0.2.0. To tell the seeds from the code, four cases whose figures had risen also ran on those seeds.

| Best, median and worst | That build, seeds 1 to 5 | Now, seeds 1 to 5 | Now, seeds 31001 to 31005 |
|---|---|---|---|
| `yard-edge` | 0.98, 1.80, 2.21 | 1.02, 1.98, 2.46 | 1.12, 2.96, 3.28 |
| `big-yard` | 14.9, 16.7, 18.4 | 16.3, 18.4, 19.8 | 13.8, 20.1, 22.2 |
| `pass-lossy` | 8.83, 9.54, 10.4 | 9.26, 9.49, 9.60 | 9.12, 9.61, 11.2 |
| The T99 of `stacks`' 6 MB | 330, 367, 414 | 329, 354, 382 | 337, 423, 502 |

In each, the median on the same seeds has moved by less than the old range.
