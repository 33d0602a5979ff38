# How virtual time is made parallel

## The problem

The whole fleet's day must take an hour on 32 cores, the default `day` 45 s, and the record must not depend on the number of
threads. Turns on a channel have no lookahead at all, and a frame's latency is 5 ms. `docs/scale.md` has the
current figures. This is how the bottleneck moved.

## Windows and parties

Contacts are known ahead. So time is cut into windows, and devices that share no channel in a window run apart. All lasting
state is in the devices and each draws from its own seeds, so the window's length cannot change the record, and a test
checks that. Parties in the second and third hours of the full day, as means over the windows:

| Window | Devices in a channel | Parties | Largest party | Largest if the beam joined its listeners |
|---|---|---|---|---|
| 5 s | 9,286 | 2,322 | 1,426 | 1,658 |
| 30 s | 12,969 | 3,670 | 1,671 | 2,045 |
| 120 s | 24,265 | 6,603 | 3,819 | 5,123 |
| 300 s | 40,466 | 6,614 | 22,573 | 23,992 |

I began with 30 s, which is well short of where the parties merge. The largest is the issuer's, with 1,200 wired roadside units.

The alternatives are settings of the same code. The first 30 minutes of the default `day`, with 12-bit stamps, gave one
record in all five runs. The machine's load was over 100, so trust the CPU times more than the wall times:

| | Options | Threads | Wall | CPU |
|---|---|---|---|---|
| Lockstep at the latency | `--window-s 0.005 --lookahead 1` | 1 | 39 s | 29 s |
| | | 8 | 77 s | 67 s |
| A barrier after each window | `--lookahead 1` | 8 | 15 s | 11 s |
| A party waits only for its own devices | the default | 1 | 16 s | 10 s |
| | | 8 | 11 s | 10 s |

A clock for each device was not built: devices in one channel have no lookahead between them.

## The busiest yard

I expected idle beacons to dominate, and work to spread evenly over the pairs. Instead the first 100 minutes of the default
`day` took 96 s at 127% of a core, with 457 million hostile frames. Liars keep a yard's channel full, and the ratio multiplies
that. With every ratio set to 1, the six hours' listeners received 43 GB; without `greedy`, 23.5 GB; without any liar, 14.3 GB.
Throttling endless wants in the protocol was rejected: by volume it would throttle an honest busy gate too, and progress can be
faked.

All listeners take in one frame at one instant, so idle threads can share that work.

- With a rayon scope for each frame, the huddle waited for helpers that had not started. On a loaded machine `flood` went from
  22.7 s on one thread to 25.8 s on 12, and `crowd` from 59 s to 86 s. It was not committed.
- Now the huddle starts on the work itself, and waits only for what a helper has taken (`sim/crew.rs`). On a quiet machine
  `flood` takes 11.2 s on one thread and 4.6 s on 32 (medians of 3), for 2.3 times the CPU. That is far from 10 listeners' worth.

## The wires

At 70,200 devices, a 2 MB release then stopped the run for over two minutes with one thread busy: the issuer's party, which
the hostile devices' parties wait for. A wire has no turns and 30 ms of latency, so while wires are busy the party runs in
slices of that length (`sim/party.rs`). 300 wired units gave the same record on 1 thread and on 16, in 108 s and 17 s; but the
load was over 200, and the single thread got only 28 s of CPU.

## What did not help at first

- mimalloc: 136 s against 137 s. It was dropped, and adopted later when it measured better.
- Fat LTO with one codegen unit cut `flood` from 22.2 s to 18.7 s of CPU in one run. It was not adopted.
- The profile of a junk frame is flat, apart from hashing the stamps of forgeries.
- I estimated the memory at well under 64 GB, and did not measure the full fleet at a release's peak until late. It is 66 GB.

## The critical path of the whole fleet

The 70,200 devices kept about 11 of 32 cores busy. The suspects were the planner's thread, the executor's lock, the lookahead,
the start and the issuer's party. The machine was shared, so I logged each party's CPU time, with helping turned off, and
worked out the longest chain. The scenario was 600 s from the day's third hour (`bench/slice.py`), because a one-hour
scenario's yards are not yet full. The logging was not kept.

In a 30 s window all 3,300 smallest parties took about 2 s together. The hottest yard took 3 to 8 s, the tenth 1.4 s and the
fortieth 0.25 s. The day's budget allows 40 s in all, and 1.25 s on the chain.

| | All work | Longest chain | With no issuer's party at all |
|---|---|---|---|
| 30 s windows | 1,178 s | 123 s | 91 s |
| Cheaper junk, 10 s windows, the issuer's party in one piece | 698 s | 53 s | 43 s |
| The same run, with that party's cells counted as side by side | 698 s | 45 s | 43 s |

So scheduling could gain a third at most. A hot yard stays hot for many minutes, and only sharing out its listeners shortens
that. A cost model, run through the real planner for four hours, gave chains of 1,452, 1,287 and 1,258 for windows of 30, 10 and 3 s.
The planner took 9 to 32 s for those hours on a thread of its own, and loading 9 million contacts under 30 s, so I left both.

Parties near a hostile device wait for the issuer's party, because attackers know at once what it publishes. Letting them
learn late would weaken the attack. A promise from the issuer of its next publication would be exact, but was worth only 45 s
against 43 s. Neither was built.

### A crowded channel runs ahead

A new frame joins the back of a channel's queue. So while older frames wait, nobody needs to know what a listener makes of
those that it hears. It lags, and a reserved turn stands in for it; when that turn comes up, all members catch up side by side
(`sim/huddle/lag.rs`, first in `126ebd4`). That replaced sharing out each frame. Its gain was not measured apart from that of
cheaper junk.

### The issuer's party

I had thought of it as 1,200 idle roadside units. It also holds each truck that passes one, and that truck's yard: 5% of all
work, in one thread. It now always runs in slices of the wires' latency, and in each slice the *cells* (devices that share
airtime) run apart.

The figures below are for a 400 s slice with two small releases, on 32 cores that ran nothing else. The day's budget is 16.7 s.
Start and end add about 4.5 s. Within each comparison all runs gave the same record.

| Who runs the cells | Whole command, 3 runs | System time |
|---|---|---|
| Rayon's pool, beside the executor's threads (`297feed`) | 37.3-39.6 s | 91-101 s |
| The executor's idle threads (`7884d99`) | 28.0-28.8 s | 32-33 s |

The issuer's party was then still running for three quarters of the time. Timers showed why: about half of its slices began
while no thread was idle, and so got no help. Threads fell idle only once they were already waiting for it. Now one thread in
eight stands by while it runs (`c5e9abb`), and small cells stay on its own core.

These are single runs without start and end, from trial builds that read their settings from the environment. The host took
some CPU time away, so a difference of a second means little.

| Threads standing by | Window | Run | The issuer's party | CPU time lost to the host |
|---|---|---|---|---|
| none, and offers only when a thread is idle | 5 s | 19.4-21.9 s (5 settings) | 14.4-16.9 s | under 1 s |
| none | 5 s | 22.8 s | 15.2 s | 32 s |
| 3 | 5 s | 18.8 s | 11.5 s | under 8 s |
| 5 | 2.5 s | 18.6 s | 8.8 s | 1 s |
| 5 | 5 s | 25.6 s | 17.2 s | 80 s |
| 5 | 10 s | 20.1 s | 11.8 s | under 8 s |
| 9 | 5 s | 21.2 s | 12.7 s | 9 s |

Standing by shortens the party clearly, and the run only a little. I chose 4 of 32 and 5 s, between the best rows.

### What failed

- I expected much from running first what the issuer's party waits for, and then what took longest last time (`be2c708`).
  Against oldest and largest first, four pairs of runs gave 26.8 to 28.9, 24.8 to 23.7, 20.4 to 19.4 and 25.6 to 23.0 s, all
  noisy. It was removed.
- Fat LTO with one codegen unit is undecided: it was ahead in the first comparison and behind in the second, and each time the
  loser had lost more CPU time to the host.
- The design is fragile when cores are taken away, probably because a yard waits for a helper that has lost its core. The
  final commit (`0c9254d`) was timed only while the host took 7 to 17% of the CPU time. The whole command then took 34 to 47 s,
  where the trial builds on a calm host took 24 s.
- The default `day` gains little from all this, since it has only five yards. At `7884d99`, seeds 1 to 3 were 23 to 30% done after 41 s.

## The end of a long run

One panic among 70,200 devices would have lost the hour. Now that device falls silent, the record is written and synced, and
the command fails afterwards (`sim/fuse.rs`).

I expected scoring to be the next bottleneck, and it is not. On a made-up record of the full day (3.4 million lines, 630 MB) and
a loaded machine, `score` took 124 s of CPU and `bench/referee.py` 145 s. Each needed 2.6 GB.

## The whole day

It first ran at `d5704e3`, on 30 threads beside other work, and missed its hour by 33 s. With devices kept on their cores (f9e9556) and
the whole machine it took 47 minutes, and on a newer processor 32. I did not separate the two causes of the first gain. Our forecasts from slices were 60 to 70 minutes before the large
bundles, and at one point I expected 90. The pace was far from even: about 28 simulated minutes a minute on an ordinary stretch,
and under 5 while the wholly new 2 MB bundle spread. Memory was 19 GB, where it had been 66 GB before symbols were shared.

The default `day` was then the larger miss, at 100 to 116 s. `one-busy-yard.md` goes on from there.
