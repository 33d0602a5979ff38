# Figures of the real programs

The timings and traffic in [Benchmarks](../docs/benchmarks.md) are of `37176a07`, and its patch sizes are of `c76ef474`, which has the same differ.
The cellular rows used the profile `quick`, on a busy machine.

## What got worse

The earlier figures are those in the manual of `18cf1395`. They were taken on other days, so this is no alternating comparison, and no cause was traced.
The new rows on memory and junk ran beside other benchmarks, on cores of their own but with one disk.

| Measure | Earlier | `37176a07` |
|---|---|---|
| Idle memory, MB | 11.5 | 13.7 |
| Peak memory with 8 MB | 41 | 47 |
| With 100 MB of noise, in frames of 200 and 1,400 bytes | 35, 33 | 47, 39 |
| With 14 classes of 8 MB | 44, 48 | 77, 55 |
| Processor time under junk, % of a core; the earlier had no governor | 7.4 to 8.4 | 10.1 |
| Bulk to 1,000 trucks, Gbit/s | 3.9 to 4.98 | 4.19, 4.43, 4.47 |
| The same with 2% loss | 3.4 to 4.2 | 3.41, 3.36, 3.66 |

On another machine of the same kind, `2ea16862` gave 4.71 to 4.73 and 4.01 to 4.32 Gbit/s. It took 3.3 s and 12.8 µs a truck for a million,
against 3.6 s and 13.6 µs.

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
