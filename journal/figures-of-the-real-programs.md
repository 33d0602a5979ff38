# Figures of the real programs

The figures in [Benchmarks](../docs/benchmarks.md) are of `acb6f59e`, except for these. `02a26085` came later, and changes what status says of a mirror.

| Figures | Commit |
|---|---|
| The idle months on cellular, but for the next row | `49c45bd1` |
| The idle month with `nat=10m` | `31382e97` |
| The mirrors' two times and idle months, and the origin's traffic with 10,000 trucks | `31382e97` before it was rebased on the changes to beams and radios. On `acb6f59e`, the run for the two times was stopped at its limit of 125 s, with no result. |
| The gateway's count of its guests, by `bench/guests.py` | `37176a07` |

The cellular rows, the patches, the passers-by and the mirrors' bytes that are of `acb6f59e` used the profile `quick`, on a busy machine.

## One device against release 3f2bd40

The two ran in turn on an idle machine, three times each. `31382e97` differs from `acb6f59e` only in how `publish` dates a release.
[Three missed targets](three-missed-targets.md) has the causes.

| Measure | 3f2bd40 | `31382e97` | `acb6f59e`, once |
|---|---|---|---|
| 8 MB on loopback, Mbit/s; the third results were cut off the output | 413, 479 | 459, 463 | 474 |
| Idle memory, MB | 12.9, 12.7, 12.8 | 13.4, 13.5, 13.5 | 13.6 |
| Peak memory, fetching and serving 8 MB | 43.7, 44.1, 43.6 | 46.3, 46.6, 46.5 | 46.9 |
| Fetching 8 MB of noise, in frames of 200 bytes | 44.5, 45.4, 44.7 | 47.4, 48.7, 47.2 | 48.7 |
| The same for 100 MB | 39.9, 39.1, 39.4 | 45.2, 49.0, 45.1 | 49.5 |
| The same for 14 classes of 8 MB | 47.8, 48.4, 47.6 | 56.0, 57.6, 62.4 | 62.6 |
| Those classes in frames of 1,400 bytes | 46.7, 50.3, 49.9 | 54.3, 55.2, 58.3 | 59.5 |
| A transfer under junk, times as long | 0.97, 1.04, 1.00 | 1.02, 1.00, 1.02 | 1.09 |
| Processor time under junk, % of a core | 8.2, 8.7, 8.3 | 8.0, 8.0, 7.6 | 8.7 |

## The gateway's runs

`acb6f59e` sent bulk at 5.09, 4.94 and 3.77 Gbit/s, and at 3.87, 3.33 and 3.66 with 2% loss. For a million trucks it took 3.2 to 3.6 s, and
11.9 to 12.6 µs a truck. `37176a07` had 4.19 to 4.47 and 3.36 to 3.66 Gbit/s, 3.6 s and 13.6 µs on another day, and no change since then aimed at those.

## What was not measured again

These are from the manual of `18cf1395`, which has their methods.

- With 100,000 trucks and junk at 50 times their keepalives, a revocation took 1.9 s. With a million, some trucks lacked it after a minute.
- A gateway with a million idle trucks used 23% of a core.
- Bulk reached 5.9 Gbit/s with starts over 6 s, 7.3 with a round trip of 50 ms, 4.0 with eight bundles and about 1 with 24.
- An idle month over HTTPS with 64 classes took 7.0 MB.
- After one issuer was killed while it published, another got a patch to a gateway in 0.2 s for 50 KB, and 0.7 s for 8 MB (`bench/issuers.sh`).
- A patch of 96 bytes to JSON took 115 to 191 inside pigz, Go's gzip, OPA's or zip, 104 inside zstd, and 4,000 to 5,000 from 7-Zip or Zopfli.

The part `paths` of the benchmark `binaries` gave these, in one run.

| Bundle | Rate | Round trip | Bytes both ways, times the bundle (target 1.3) | Time, s |
|---|---|---|---|---|
| 60 kB | 4 kbit/s | 100 ms | 1.22 | 142 |
| 60 kB | 4 kbit/s | 10 s | 1.18 | 158 |
| 30 kB | 4 kbit/s | 90 s | 1.24 | 317 |
| 1 MB | 500 kbit/s | 60 ms | 1.16 | 19 |
| 8 MB | 10 Mbit/s | 600 ms | 1.13 | 11 |
| 8 MB | 100 Mbit/s | 20 ms | 1.15 | 1.1 |
| 8 MB | 1 Gbit/s | 2 ms | 1.20 | 0.23 |

The part `gateway` has 10,000 trucks on an uplink of 10 Mbit/s. These are release 3f2bd40's times over the uplink's limit, against a target of 1.5.

| Change, bytes | Quiet | During bulk transfers |
|---|---|---|
| 32 | 1.18 to 1.37 | 0.94 to **2.07** |
| 300 | **1.53 to 1.79** | **1.68 to 2.12** |
| 600 | 1.30 | 1.32 to **1.58** |
| 4,000 | 1.18 | 1.22 |
