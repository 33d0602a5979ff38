# Three targets that a device once met

Idle memory had gone from 11.5 to 13.7 MB, the peak for 14 classes of 8 MB from 44 and 48 to 77 and 55 MB, and processor time under junk
from about 8% to 10.1%. The earlier figures were of other days and older programs. So 3f2bd40 and `9ccc8344` ran in turn.

## Junk: no loss was found

| `junk`, % of a core, on an idle machine | 3f2bd40 | `9ccc8344` |
|---|---|---|
| Three runs | 7.18, 7.63, 7.98 | 8.08, 7.75, 7.98 |
| Three more, under `perf` | 8.05, 8.40, 8.68 | 9.06, 8.13, 8.57 |

The 10.1% was one run beside other benchmarks, and did not come again. Over three fifths of both profiles is the kernel. Nothing was changed.

## Idle memory: the program's file

| `footprint`, MB, in three runs | 3f2bd40 | `9ccc8344` |
|---|---|---|
| Resident | 12.69, 12.76, 12.88 | 13.57, 13.62, 13.58 |
| Of which anonymous | 5.32, 5.41, 5.48 | 5.13, 5.21, 5.19 |
| The program's file | 26.3 | 32.5 |

So 3f2bd40 misses the target too, and what the daemon allocates has not grown. The rest is pages of files: in one daemon 5.1 MB of its code,
2.1 of its constants and 1.8 of libraries. The kernel maps the neighbours of each page that is touched, so that grows with the file.

The miss stays. Unmapping the constants, as is done with the code, would lower the figure and free nothing. A program for devices alone would be
smaller, but is a second thing to build, package and test.

## Many large classes: the file, and jobs that lag

A daemon fetched 14 classes of 8 MB at 1 Gbit/s on a busy machine, and its status in `/proc` was read every 2 ms. These are release builds.

| MB at the peak | 3f2bd40 | `9ccc8344` |
|---|---|---|
| Pages of files | 14.0 to 14.5 | 17.7 to 18.3 |
| Anonymous, in frames of 200 bytes | 37.6, 35.6, 36.4 | 39.7 |
| The same on one core | 34.6, 35.3 | 39.1, 37.6 |
| The same with `--memory-mb 32` too | 47.7, 36.0 | 59.8, 38.6 |

When the target was met, files had 8.5 MB. So they are most of the loss. 3f2bd40 peaked at 48 to 55 MB here, and at
47 to 50 [on an idle machine](figures-of-the-real-programs.md). Why 2 to 4 MB more are anonymous was not traced.

The last row shows a bug that both have, and is the likely cause of the 77 MB. A block that waits for its solve cannot be spilled, nor can the blocks of a
payload that waits to be stored. But symbols were refused only while their journal lagged. So a link that outran the solver had no bound, and
least of all on a small device, which solves one block at a time. In a test that holds the solves back, a device of 32 MB took all 30 MB that it was sent.

Large, routine payloads now pause while such jobs hold more than one payload may. The next table has the profile `quick`.

| Anonymous MB at the peak | Before | With the pause |
|---|---|---|
| `--memory-mb 32`, frames of 1,400 bytes | 44.4, 48.0, 45.3 | 36.4, 36.6, 34.1 |
| The seconds that this took | 9.1, 7.0, 7.5 | 5.1, 4.5, 4.3 |
| `--memory-mb 32`, frames of 200 bytes, one core | 36.1, 37.6 | 30.5, 31.6 |
| No limit, frames of 200 bytes | 39.8, 37.1, 37.5 | 38.7, 40.3, 38.9 |

The simulator's records are the same with it, byte for byte, on an hour of `day-real` and on seven other cases, among them `churn` and `rush-hour`.

The miss stays, and a device of 32 MB can still pass its limit by a few MB. A payload of 8 MB is stored in one piece, beside its solved blocks, while others
arrive. Storing it in steps would change when simulated devices activate. One heap for all threads gave 34 to 39 anonymous MB in frames of
200 bytes and 40 to 43 in frames of 1,400, which is not enough either.
