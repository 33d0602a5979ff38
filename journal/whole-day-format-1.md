# The whole fleet's day with the first relay

These figures were the manual's page on scale for format 1, with the first relay and a simulator that skipped lone beacons.

## The whole day

The referee passes every promise. Times are for trucks, in seconds.

| Releases | Missed ten minutes, of all devices | C99 | T50 over its limit | T99 over its limit |
|---|---|---|---|---|
| 16 urgent revocations, pooled | 0 of 1,073,773 | 6.15 | 894.2 / 888.7 | 2,968.3 / 2,967.1 |
| 8 changes to a 50 KB list | 1 | 23 to 60 | 1.02 to 1.06 | 1.01 to 1.03 |
| 12 changes to a 1.5 MB list | 5 | 60 to 74 | 1.12 to 1.16 | 1.05 to 1.19 |
| 3 changes to an 8 MB map | 0 | 62 | 1.18 to 1.22 | 1.08 to 1.09 |
| A wholly new 2 MB | 0 | 70 | 1.63 | 1.34 |

The targets, which are for urgent releases, are a C99 of 10 s and 1.15 times the limits.
Each revocation by itself has a C99 between 5.0 and 7.1 s. An ordinary release gets little of the beam, so a truck that first
meets a holder there spends its whole minute on it.

## The simulator's speed

The target for the day is 60 minutes and 64 GB.

| Processor | Commit | Threads | Time | CPU time | Peak memory |
|---|---|---|---|---|---|
| EPYC of family 26 | `0ea02e3` | 32 | 31 minutes 50 s | 52,400 s | 19 GB |
| The same, on 19 of its cores | `c09428d` | 19 | 50 minutes 35 s | 56,000 s | 19 GB |
| A slower EPYC | `885c553` | 32 | 47 minutes 18 s | 83,400 s | 19 GB |

The first two wrote the same record, byte for byte, and both ran beside other work. The referee then needs up to three minutes. The default `day`
gains much less from many cores, since it has only five yards.

Most of the time goes to the day's 230 billion hostile frames. A `greedy` or `impersonate` device keeps a yard's channel full, and
each genuine frame then draws 50 more for each listener and each flooding table. All take the node's real receive path. The CPU
time includes threads that spin while they wait to help such a yard.

## Growing the fleet

The same 24 hours at three sizes. Bytes for a truck are means over the honest ones.

| Devices | Issuer sent | Issuer stored | A truck sent | A truck stored | Truck C99 | Simulator's memory |
|---|---|---|---|---|---|---|
| 1,170 | 52,034,815 | 51,899,982 | 19.9 MB | 32.5 MB | 6.06 s | 2.2 GB |
| 11,700 | 52,144,698 | 51,899,982 | 19.6 MB | 32.2 MB | 6.14 s | 3.8 GB |
| 70,200 | 52,017,966 | 51,899,982 | 22.4 MB | 32.2 MB | 6.15 s | 19 GB |

The issuer's traffic varies by 0.24%, against a target of 2%. Over a single hour it varies by more, with the seed and not
with the size, since its gateways fetch a chance share of a large payload from each other. About two thirds of what a truck
sends is for liars: with `replay` in their place and every ratio at 1, an earlier build sent 6.4 to 6.7 MB. The simulator takes about
0.25 MB for each further device.

## On paper: a million devices on 1,000 machines

These are extrapolations, at 14.2 times the whole fleet.

| | |
|---|---|
| The issuer | Unchanged: one beam, three wires and no state for any recipient |
| Roadside units | 17,100. With four children each, the wired tree is 8 deep instead of 6 |
| A device | Unchanged, as long as it meets no more neighbours |
| The simulator | About 250 GB, and 210 to 330 core-hours for a day, in one process |
| A machine of the real fleet | 1,000 devices, which send about 8 Mbit/s and receive about 30 in a busy hour, much of it within the machine |
| Its memory | About 4.5 GB by the end of six hours |
| Its disk | At most 32 GB; far less with hard links to equal files |
| Its start | Each machine reads the whole contact file twice: 128 million rows and 4.8 GB for a day. One pass over 9 million rows took 21 s, so allow 10 minutes, or split the file by machine |
