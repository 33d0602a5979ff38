# The figures of format 1

This was the manual's page on performance at `5574b7b`, so "now" means that release. Its targets are those of the time.
[Performance](../docs/performance.md) has the present figures, and [the whole day](whole-day-format-1.md) has format 1's largest simulation.

Unless a section names another commit, timings are for `885c553` on idle 32-core AMD EPYC virtual machines; a truck's processor is slower. The baseline is commit
`7ea1e3d`, the first working version.

These targets are missed:

- [`sat-new-small`](#the-customers-cases) needs 1-4% more contact than its target, on every seed.
- [Simulating `day`](#the-customers-cases) takes 20-60% longer than its target in most runs.
- [The loopback transfer](#the-real-binaries) fell below 400 Mbit/s in three runs of six. On the slower host, junk took over 10% of a
  core, and one run's 80 MB publication took just over ten times as long as its 8 MB one.
- [The issuer's memory](#a-week-of-bundles) grew by 1.4-1.5 MB over a week's bundles, where the benchmark allows 1 MB.

## The customer's cases

`python3 bench/cases.py run --seed N` (needs numpy, and `cargo build --release -p driftcast-lab`). The figure is truck
C99 for urgent releases: the simulated seconds of contact with holders that the slowest 1% need. It does not depend on
the machine. Every promise holds in every run.

| Case | Target | Seed 1 | Seed 2 | Seed 3 | Baseline, seed 1 | Limit |
|---|---|---|---|---|---|---|
| `day` | 10 | 5.73 | 5.36 | 7.92 | 4.84 | |
| `sat-patch` | 40 | 16.9 | 17.4 | 16.3 | 18.2 | |
| `sat-new` | 180 | 170.9 | 166.7 | 166.3 | 171.1 | 116 |
| `sat-new-small` | 210 | **218.9** | **216.3** | **213.1** | 222.6 | 137 |
| `pass-8mb` | 35 | 31.0 | 31.2 | 31.0 | 31.6 | 27.8 |
| `pass-50kb` | 1.0 | 0.61 | 0.69 | 0.59 | 0.66 | 0.17 |
| `pass-patch` | 0.8 | 0.41 | 0.47 | 0.41 | 0.63 | |
| `yard` | 4.5 | 4.01 | 4.11 | 4.08 | 4.11 | 3.5 |
| `crowd` | 5.0 | 4.11 | 4.13 | 4.10 | 5.44 | 3.5 |
| `flood` | 4.7 | 4.17 | 4.19 | 4.13 | 4.20 | 3.5 |
| `saturation` | 4.7 | 3.62 | 3.57 | 3.63 | 3.69 | |
| `dependent` | 6.0 | 3.06 | 3.15 | 3.27 | 3.19 | |
| `liars` | 7.0 | 4.10 | 3.93 | 4.07 | 3.96 | 3.5 |
| `churn` | 2.0 | 1.06 | 1.22 | 0.83 | 1.32 | |

A limit is the airtime of the bundle alone, at the link's mean loss. In `saturation` and `dependent` the attacker's
genuine symbols help.

`sat-new-small` misses its target. No path fits beside a symbol in 256 bytes, so each time a truck tunes in, it must drop
symbols until the next anchor comes. Its C99 moves by several seconds between seeds, so compare changes with
`python3 bench/beam.py`, which pools 500 trucks from each seed.

`day` needs more contact than on the baseline, whose beam left only 7% to ordinary releases, against 15% now. With 7%, they can miss
ten minutes where only the satellite reaches.

| `day`: 1,170 devices for 6 hours | Target | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| Truck T50 (limit), s | 1.15 times the limit | 863.1 (861.5) | 942.3 (942.1) | 958.8 (954.3) |
| Truck T99 (limit), s | 1.15 times the limit | 2,946.3 (2,942.8) | 2,872.5 (2,872.1) | 2,906.2 (2,906.0) |
| The simulator's wall time on 32 threads, s | 45 | **56, 56, 57** | **54** | **66** |
| Its CPU time, s | | 1,109 to 1,146 | 1,185 | 1,349 |
| Its peak memory, GB | | 1.6 | 1.3 | 1.4 |

These are for `b526893` on an EPYC of family 26, whose speed drifts: two hours earlier, one run of seed 1 took 39 s. On family 25, which
ran all timings below, seed 1 takes 67 to 71 s, against 94 to 102 s at `a0aeb75`. The time is
[one chain of busy yards](one-busy-yard.md), so more cores do not help. The baseline's simulator had done about 30% of seed 1 when it was stopped after 150 s.

## Other scenarios

`python3 bench/unlike.py`, seed 1, in simulated seconds. Every promise holds.

| Scenario | C50 | C99 | Limit | Where the rest goes |
|---|---|---|---|---|
| `convoy`: 1 MB down a line of 40 | 4.0 | 4.5 | 3.5 | Each hop waits for the one before, so T99 is 162 s over its limit |
| `short-passes`: 4 s at 35% bursty loss | 0.19 | 1.28 | 0.002 | Beacons lost in a burst |
| `far-behind`: 20 versions, on the beam | 33.2 | 40.5 | 17.9 | Statements and anchors, repeated for trucks a few versions behind |
| `satellite-region`: one truck in ten has a dish | 0.19 | 8.5 | 1.0 | The wait for the statement, on a shared beam |
| `slow-radio`: 50 kbit/s, MTU 240 | 17.5 | 21.8 | 10.8 | Anchors, and finding a holder |
| `mixed-mtu`: 4 MB in 240-byte symbols | 18.5 | 19.5 | 13.9 | Each block is sent until the unluckiest of 50 has it |
| `crashes-at-the-peak` | 16.1 | 17.8 | 13.9 | |
| `busy-yard`: 60 holders and three liars | 1.8 | 2.1 | 0.7 | Streams that liars keep alive |

## Bytes on the air

`cargo run --release -p driftcast-core --example proof_share`: proofs and headers as a share of the bytes in frames of
symbols, over a whole transfer at 20% loss. The targets are 10% at MTU 1400 and 25% at MTU 256.

| Fleet's smallest MTU | Link's MTU | 50 KB | 1 MB | 8 MB |
|---|---|---|---|---|
| 1400 | 1400 | 9.2% | 5.4% | 6.2% |
| 256 | 256 | 16.5% | 19.0% | 20.3% |
| 240 | 240 | 18.3% | 20.0% | 21.5% |
| 240 | 1400 | 7.4% | 8.8% | 9.1% |
| 200, the default | 200 | 21.8% | 23.4% | 25.1% |
| 200, the default | 1400 | 7.8% | 9.2% | 9.6% |

An idle device takes under 0.5% of a radio link, an idle yard of 1,000 under 3%, and an idle 10 Mbit/s wire under 0.002%.
The test `idle_links_stay_nearly_silent` counts these.

`python3 bench/patch_corpus.py DIR; cargo run --release -p driftcast-core --example patch_sizes -- DIR/*` gives median
patches:

| Change | Bytes | With `zstd -19 --patch-from` |
|---|---|---|
| 20 ids added to a 400 KB list, and 20 removed | 402 | 548 |
| The same in an 8 MB list | 412 | 1,393 |
| The UEFI revocation list, a real step | 28 | 74 |
| CISA's catalogue of exploited vulnerabilities, a real step | 282 | 419 |

## The cost of junk

`cargo run --release -p driftcast-core --example junk_cost`: the time to refuse one frame, as a share of a signature check
(44 to 60 µs) in the same run. The ranges cover three runs, each with three sizes of payload and MTU.

| Junk | Cost | Target |
|---|---|---|
| A symbol with a true proof and wrong bytes | 1/20 to 1/28 | 1/15 |
| A forged release | 1/158 to 1/220 | 1/50 |
| A replayed release, heartbeat or symbol | under 1/390 | 1/50 |
| Random bytes | under 1/2,600 | 1/50 |

## The real binaries

`cargo bench -p driftcast --bench binaries -- transfer footprint junk publish`, run three times on each commit in turn, with
nothing else on the machine. Cells give the range of the three medians, and the worst single sample.

| Measure | Target | Now | Worst | Baseline | Worst |
|---|---|---|---|---|---|
| 8 MB over loopback, first frame to active, Mbit/s | 400 | **302**-427 | 213 | 225-254 | 73 |
| The same, from a holder that lost its tree in a crash | | 82-88 | 67 | | |
| First fresh symbol after activation, ms | 100 | -2 to -1 | 8 | -35 to -25 | 678 |
| Longest pause in receiving, ms | | 8.8-10.3 | 15 | 10.0-11.0 | 37 |
| Peak memory with 8 MB, MB | 48 | 43.3-43.7 | 44.9 | 46.2-47.7 | 52.4 |
| Idle memory, MB | 12 | 11.3-11.5 | 11.6 | 11.3-11.7 | 11.9 |
| Idle CPU, % of a core | 0.5 | 0.2-0.25 | 0.3 | 0.25 | 0.3 |
| Written to disk, times the bundle | 3.5 | 2.6-3.0 | 3.0 | 2.5-2.6 | 3.0 |
| CPU under 13,000 junk frames a second, % of a core | 10 | **11.7-13.7** | | 12.9-13.0 | |
| 8 MB at 3 Mbit/s under that junk, times without | 1.1 | 1.00-1.01 | | 1.00-1.01 | |
| `publish` on 8 cores: an urgent change to 400 KB, s | 1 | 0.24-0.31 | 0.66 | 0.22-0.47 | 2.47 |
| `publish`: a new 8 MB, s | 4 | 0.43-0.54 | 0.81 | 0.54-0.69 | 1.15 |
| `publish`: 80 MB against 8 MB, time | 10 | 6.3-**10.2** | | 5.2-7.0 | |
| `publish`: 80 MB against 8 MB, memory | 10 | 5.7 | | 5.7 | |

These are for `c09428d` on an EPYC of family 25. The transfer's three medians were 329, 427 and 302 Mbit/s. The misses depend on the
host: on another, `885c553` gave 398, 459 and 449 Mbit/s against the baseline's 256 to 313, and junk took 7.3 to 8.4% of a core against 7.9 to 8.8%.

A clean stop saves a holder's tree. After a crash that came before the tree was saved, the holder must rebuild it before it
serves. A negative wait for a fresh symbol means that the device served one while it was still activating. An earlier commit's
idle memory was about 12.6 MB with a 39 MB bundle.

## A week of bundles

`cargo bench -p driftcast --bench binaries -- week` sends 280 bundles of 50 KB to 8 MB down a line of real daemons in two to
four minutes. It has a week's bundles, but not a week's heartbeats. Cells give the range of three runs.

| MB | Issuer | Truck | Sensor |
|---|---|---|---|
| Memory at rest, median of the days | 12.7-13.0 | 15.3-15.4 | 14.3-14.7 |
| Its growth (target: 1) | **1.41-1.52** | -0.34 to 0.48 | 0.30-0.60 |
| Peak memory | 27.4-29.1 | 60.1-61.4 | 32.8-34.5 |
| Most on disk (cap) | | 43.6-45.8 (256) | 12.8-14.3 (16) |

Growth compares the least of the first three days with the least of the last three. The issuer's memory then settles: over 28 days
it stayed between 11.8 and 13.8 MB. The daemons rest above the 12 MB, and the truck peaks above the 48 MB, that
are the targets for a single 8 MB bundle.
