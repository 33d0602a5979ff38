# A week of bundles on real daemons

## The problem

"Memory is flat over a week" rested on a test of the core with 60 KB bundles, which counted stored files and no memory.
`cargo bench -p driftcast --bench binaries -- week` sends 280 bundles of 50 KB to 8 MB down a line of real daemons, one
of them a sensor with 16 MB. Storage held at once. Memory did not: every daemon gained about 0.5 MB a day.

We first took that for fragmentation. `mallinfo2`, read from a preloaded library, said otherwise: the bytes in use on
the truck rose from 12 to 21 MB. `raptorq` keeps an encoding plan for each of the last 64 sizes of block, in a global that
cannot be emptied. Nearly every new log segment has a new size. The growth has a bound, but the week did not reach it.

## Options

- **Leave it.** The bound is 64 plans, which a real feed would reach within weeks.
- **No cache.** Each sheaf would solve the block's matrix again. Not built.
- **A small cache for every program.** The simulator and the fleet share one process between thousands of devices, and
  would make the same plans over and over. Not built.
- **Our own cache of 64, which the daemon trims each second to 2,048 symbols' worth.** Chosen. The lab is unchanged. A
  daemon that serves more than two large payloads at once makes some plans again each second, and the first sheaf of a
  payload that has lain idle waits for one. A plan for 1,024 symbols takes about 3 ms.

| The truck, on a loaded machine | `raptorq`'s cache | Trimmed |
|---|---|---|
| Resident at the end of day 1 | 17.5 MB | 13.5 MB |
| Resident at the end of day 7 | 21.0 MB | 14.0 MB |
| Heap in use, least in each 30 s | 12.0 rising to 21.0 MB | 7.6 to 8.9 MB, with no trend |

The benchmark first compared day 2 with day 7. Single days vary by a megabyte or two, so it now compares the least of the
first three with the least of the last three. By that measure the truck gained 2.9 MB before, and 0.5 MB after. A
fresh run gave 0.6 MB for the truck, 0.3 MB for the sensor and 1.1 MB for the issuer, which misses the benchmark's limit
of 1 MB. The issuer's days ranged from 10.8 to 12.7 MB.

## Is the issuer's growth a leak?

No. We ran the same benchmark for 28 days, 1,120 bundles, on four shared cores, with `mallinfo2` read twice a second.
Then we ran it again with a trim that also drops every plan which has lain idle for a second.

| The issuer at rest, least to most in each week, MB | Week 1 | Week 2 | Week 3 | Week 4 |
|---|---|---|---|---|
| Resident | 11.8-12.8 | 12.3-13.7 | 12.5-13.8 | 12.3-13.3 |
| Heap in use | 7.8-9.3 | 8.9-9.8 | 8.2-10.6 | 8.4-9.8 |
| Resident, without idle plans | 9.7-11.0 | 10.5-11.8 | 10.5-11.3 | 10.5-11.7 |
| Heap in use, without idle plans | 4.0-5.0 | 4.4-5.5 | 4.4-5.0 | 4.5-5.6 |

It settles in about a week, and the benchmark measures that settling. We had guessed that the kept plans were the
cause. They do cost every daemon about 2 MB at rest, but without them three runs of one week still grew by 0.73, 1.17
and 0.87 MB. About 0.4 MB of that is heap in use, probably as each class's log gains segments; the rest is free
memory in pages that cannot be given back. The limit stays at 1 MB, so the benchmark can still miss it.

The run takes about four minutes, so it has a week's bundles but not a week's heartbeats or half-hourly checks.
