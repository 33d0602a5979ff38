# Measuring release 0.3.0

The manual's figures were of several older builds. This entry has the runs that replaced them, and [the benchmarks](../docs/benchmarks.md) have the summary.

## Method

There were three series, each on a fresh virtual machine with 32 AMD EPYC cores and release builds. Fixes were still arriving, so no series is of the very last commit.

| Series | Commit | What it ran |
|---|---|---|
| 1 | abd70654 | Delivery, `million` and `bulk` in turn with 0.2.0 (8e85c00); `lists`; one device; `changes`; `drawing` |
| 2 | 2d5b8e28, with the trial for lookups below | Delivery in turn with 0.2.0; `changes`; `drawing`; lookups; additions; mirrors; `day` |
| 3 | be158149, which has the gateway's fixes for [a million real nodes](the-whole-job-at-full-size.md) | Delivery in turn with 0.2.0; `day` |

*Wait* is the seconds for which the machine's cores waited for the host during a run, summed over the cores. It was up to 988 in series 1, up to 336 in series 2, and under 4 in series 3.
The cellular months are of abd70654 on another, overloaded machine, which matters little to a count of bytes. Every benchmark compares what arrives with what was published, and none found a wrong byte or answer.

**What was not done.** Most scenes of `day` have one or two runs, and not three. `job`, `cards`, the patch sizes, the brokers and the coverage report were not run again.
Release 0.2.0 cannot serve the light trucks of `day` and `drawing`, and has no lists. So the two releases are compared on `million` and `bulk`, each with its own version of that load.

## Delivery

These are milliseconds from the start of `publish` until active, with `--seed 7219`, on which nothing was tuned. 0.2.0's are in brackets.
In series 1 the waits were 22, 406 and 444 (3, 988 and 216), so only the first runs compare well. In series 2 twenty deliveries shared the machine, and
[a false refusal](bugs/shared-value-looks-like-a-reversal.md) ended eight or more of 0.3.0's early, which favours its others. It ended two in series 1 as well. Rows that lack 0.3.0's half are left out. The manual uses series 1 and 3.

| Series | File | Link | 20 kB | Its edit | 8 MB | Its edit |
|---|---|---|---|---|---|---|
| 1 | `tar.gz` | UDP | 238, 489, 365 (220, 1239, 391) | 353, 872, 471 (480, 1402, 631) | 1446, 2887, 4068 (1479, 4630, 2253) | 6872, 7449, 8694 (6159, 10266, 6684) |
| 1 | `tar.gz` | Multicast | 228, 635, 353 (242, 916, 377) | 199, 617, 362 (516, 1347, 610) | 2182, 3420, 5387 (2514, 5361, 2839) | 6903, 7313, 8631 (5968, 9724, 6620) |
| 1 | `tar.gz` | HTTPS | 204, 442, 407 (244, 266, 228) | 239, 314, 839 (364, 479, 462) | 2420, 1933, 3262 (1493, 1592, 1765) | 9770, 8229, 8272 (5322, 7273, 6736) |
| 1 | `tar.gz` | A parcel | 223, 257, 445 (351, 329, 367) | 305, 345, 757 (508, 577, 537) | 1130, 2055, 2315 (1160, 1444, 1456) | 6639, 6722, 7405 (3489, 3600, 4385) |
| 1 | Text | UDP | 301, 268, 193 (219, 655, 133) | 231, 362, 298 (590, 650, 359) | 1787, 3224, 2475 (1813, 6052, 2727) | 761, 1576, 1501 (868, 2185, 1192) |
| 1 | Text | Multicast | 231, 433, 386 (154, 871, 100) | 143, 546, 371 (269, 1009, 329) | 2090, 3424, 2722 (2419, 4683, 2897) | 776, 1634, 1553 (982, 1979, 1265) |
| 1 | Text | HTTPS | 170, 202, 621 (272, 1165, 1201) | 218, 323, 294 (362, 930, 624) | 1721, 2085, 2547 (2184, 4134, 2053) | 711, 730, 1213 (827, 1409, 821) |
| 1 | Text | A parcel | 466, 669, 1237 (591, 904, 898) | 250, 531, 1500 (544, 1468, 679) | 1840, 2165, 2249 (2337, 4454, 4056) | 833, 1078, 1011 (1306, 2613, 1234) |
| 1 | Noise | UDP | 241, 585, 270 (162, 1028, 196) | 166, 419, 414 (172, 533, 526) | 487, 1715, 984 (527, 2309, 804) | 456, 1152, 762 (668, 1544, 922) |
| 1 | Noise | Multicast | 121, 374, 332 (365, 1120, 278) | 199, 307, 320 (188, 853, 296) | 1299, 2543, 1540 (1567, 2278, 1495) | 413, 948, 909 (641, 1621, 733) |
| 1 | Noise | HTTPS | 273, 498, 487 (187, 832, 552) | 137, 276, 772 (227, 1391, 913) | 1082, 1417, 1165 (1057, 3801, 1291) | 420, 430, 419 (613, 1289, 565) |
| 1 | Noise | A parcel | 219, 1533, 778 (387, 702, 637) | 281, 566, 945 (279, 1134, 692) | 661, 1451, 1432 (679, 2278, 1756) | 628, 1251, 2237 (943, 2138, 2244) |
| 2 | Text | UDP | 179, 160, 451 (148, 508, 193) | 215, 358, 284 (573, 480, 509) | 2937, 2924, 2586 (3410, 3125, 3227) | 726, 793, 754 (916, 1008, 1046) |
| 2 | Text | Multicast | 165, 667, 110 (240, 217, 152) | 216, 293, 240 (409, 516, 511) | 2357, 3160, 2604 (3222, 3896, 3374) | 838, 872, 838 (1022, 1012, 1071) |
| 2 | Text | HTTPS | 210, 246, 164 (227, 140, 284) | 241, 422, 259 (501, 633, 362) | 3365, 2646, 2821 (3831, 3482, 3247) | 827, 927, 835 (995, 1043, 1103) |
| 2 | Text | A parcel | 266, 200, 177 (218, 205, 176) | 375, 415, 236 (388, 310, 314) | 2294, 2301, 2171 (2349, 2303, 2337) | 1522, 1473, 1088 (1523, 1714, 1572) |
| 2 | Noise | UDP | 331, 247, 161 (358, 343, 461) | 340, 660, 188 (561, 431, 470) | 739, 619, 782 (634, 912, 787) | 467, 439, 482 (568, 672, 709) |
| 2 | Noise | Multicast | 219, 794, 381 (154, 361, 197) | 170, 218, 159 (355, 435, 286) | 1600, 2018, 1490 (1766, 1741, 1411) | 578, 431, 541 (717, 874, 865) |
| 2 | Noise | HTTPS | 272, 504, 147 (287, 226, 306) | 250, 298, 184 (295, 518, 338) | 1145, 1342, 1515 (1485, 1376, 1591) | 499, 499, 665 (736, 669, 927) |
| 2 | Noise | A parcel | 374, 262, 682 (488, 823, 1032) | 360, 815, 313 (467, 493, 477) | 916, 762, 493 (1140, 1169, 727) | 632, 1274, 701 (1373, 1143, 1466) |
| 3 | JSON | UDP | 128, 101, 89 (140, 171, 157) | 190, 303, 197 (243, 323, 210) | 1781, 1756, 1894 (1724, 1715, 1751) | 1085, 1107, 956 (595, 645, 512) |
| 3 | JSON | Multicast | 196, 176, 126 (109, 106, 132) | 268, 206, 175 (335, 311, 374) | 2019, 2033, 1920 (2061, 1946, 1980) | 1020, 898, 892 (657, 636, 585) |
| 3 | JSON | HTTPS | 168, 237, 177 (153, 145, 244) | 232, 203, 189 (229, 260, 260) | 1987, 1872, 1901 (1888, 1965, 1917) | 1041, 965, 1003 (618, 605, 574) |
| 3 | JSON | A parcel | 206, 230, 221 (182, 242, 213) | 208, 597, 311 (337, 498, 384) | 2123, 1959, 1848 (1847, 1965, 1748) | 1303, 1325, 1215 (721, 831, 935) |
| 3 | Base64 | UDP | 300, 164, 170 (157, 178, 163) | 177, 184, 190 (328, 319, 267) | 1011, 1011, 1011 (895, 1114, 1026) | 1149, 994, 1003 (1042, 1196, 972) |
| 3 | Base64 | Multicast | 211, 195, 191 (186, 183, 203) | 279, 222, 390 (304, 293, 275) | 1495, 1490, 1453 (1592, 1570, 1344) | 1138, 1036, 1028 (1113, 1095, 1018) |
| 3 | Base64 | HTTPS | 222, 211, 223 (266, 231, 189) | 333, 209, 319 (312, 475, 240) | 1272, 1268, 1163 (1640, 1238, 1314) | 999, 941, 1049 (1035, 966, 1046) |
| 3 | Base64 | A parcel | 320, 281, 327 (359, 255, 305) | 325, 482, 286 (364, 382, 399) | 761, 895, 964 (911, 966, 920) | 1246, 1280, 1163 (1314, 1358, 1254) |

**The worst gap is an edit of a large `tar.gz`,** at 6.6 s against 3.5 by parcel. It has two parts, and neither was fixed.

- `publish` took 4.9 to 5.0 s against 3.5 to 3.6 in the first runs, and for JSON 0.8 to 1.1 s against 0.5 to 0.7. A profile showed [the check for stale edits](stale-edits.md#cost), which inflates and parses each recent version before the build starts.
  Running it beside the build would hide it. But its verdict must be of the state that the commit replaces, so that is no small change.
- `device import` sometimes applies the patch although the parcel has the whole. Of three imports, two took 0.2 s of processor time and one took 3.2, of which 71% was the model of gzip. All three of 0.2.0's took 0.2 s. I did not find what decides it.

## The gateway

| `million` and `bulk` | 0.3.0 | 0.2.0 |
|---|---|---|
| Wait | 25, 124, 110 | 273, 346, 268 |
| A revocation to 99%, in seconds: the median and range of three | 3.7 (3.3 to 4.1), 4.1 (2.9 to 4.2), 4.3 (3.5 to 5.3) | 3.3 (3.2 to 6.7), 6.6 (6.6 to 7.6), 7.3 (3.3 to 8.0) |
| µs for each truck | 12.6, 12.7, 12.7 | 12.9, 14.8, 13.8 |
| With a restart, in seconds | 3.4, 4.7, 6.1 | 9.0, 3.9, 10.5 |
| Admitting 99%, in seconds | 16, 27, 16 | 20, 22, 18 |
| Peak MB | 101, 102, 102 | 98, 97, 100 |
| Bulk in Gbit/s | 4.1, 6.5, 3.5 | 3.3, 3.0, 4.2 |
| With 2% loss | 3.6, 3.3, 4.8 | 3.2, 2.7, 2.9 |

The best rounds are alike, at 2.9 and 3.2 s. So these runs show that 0.3.0 is no slower, and not that it is faster. It needs 4 MB more.

The next table has the seconds until 99% of the light trucks, and then of the real nodes. Brackets have the range of a run's revocations.

| `day` | Series 2 | Series 3 | Series 3, with 1,000 real nodes |
|---|---|---|---|
| 50 kB | 1.7; 3.6 | 2.1; 3.5 | |
| 500 kB | 1.8 (1.6 to 2.3); 3.3 (3.1 to 3.4) | | |
| 8 MB | 1.7 (1.6 to 1.8); 3.1 (2.9 to 3.3) | 1.7 (1.6 to 2.0); 2.8 (2.8 to 3.5) | 1.7 (1.6 to 1.9); 1.7 (1.7 to 1.8) |
| 8 MB on 1 Gbit/s | 2.4 (2.1 to 2.4); 3.0 (2.6 to 3.3) | 2.1 (2.0 to 2.3); 2.5 (2.4 to 2.9) | |
| Junk | | 2.0 and 2.2; 3.1 and 3.8 | |
| One of two gateways dies | | 1.8; 3.5 | |
| 16 in 3 s | 1.9; 18 | | 2.0; 1.9 |
| 50 a minute | 1.7; 53 | | 1.5; 1.4 |
| Waking | 13.1; 16.0, at 109 µs | 11.8; 14.7, at 92 µs | |
| The whole day's revocations | 2.2 (0.9 to 6.8); 15 (2.8 to 42), with a wait of 336 | 1.7 (0.8 to 3.5); 15 (1.9 to 22) | |
| Its waves of waking trucks | 16 (12 to 17); 32 (24 to 33) | 10 (5 to 15); 20 (17 to 24) | |

The load sets the misses of the 10,000 real nodes. A node took 5.5 to 7.1 ms beside 50 kB or 8 MB, and 625 share a thread, which is 3.4 to 4.4 s. With 1,000 nodes they were as quick as light trucks. The whole day was not run with 1,000.
While all woke, the gateway's sockets dropped 349,000 and 546,000 datagrams, and [the retries are what cost over 80 µs](two-misses-of-a-gateway.md#waking-trucks).

| Useful Gbit/s, with nginx's in brackets | 50 kB | 500 kB | 8 MB |
|---|---|---|---|
| Series 1 | 19.0 (9.6) | 28.6 (15.9) | 36.0 (17.6) |
| Series 2 | 20.5 (11.7), 18.3 (8.0) | 30.1 (18.8), 27.6 (12.6) | 34.6 (13.4), 34.3 (10.4) |

## Lists at the issuer

| | Series 1 | Series 2 | Series 2 again |
|---|---|---|---|
| Wait | 33 | 1 | 161 |
| 99% of acknowledgements in ms: a directory, and SeaweedFS | 7.0, 212 | 6.2, 84 | 19.9, 119 |
| Thousands of changes a second from 64, 256 and 1,024 clients | 25.9, 73.7, 113.9 | 28.1, 80.4, 109.4 | 19.5, 32.5, 79.6 |
| etcd's | 34.2, 38.8, 36.5 | 36.2, 41.0, 38.3 | 12.2, 30.2, 19.3 |
| The median until "listed", in seconds: a directory, two cores, and a bucket | 0.16, 0.27, 0.21 | 0.13, 0.34, 0.22 | 0.19, 0.34, 0.33 |

## Lists on a device

**An addition's 3.7 ms was noise.** Three runs gave -1.2, 2.7 and 6.0 ms. The benchmark read processor time in ticks of 10 ms, and took off an idle rate that it had from about one tick. Each tick of that moved the result by 3.3 ms.
It now reads the process's own clock. Three runs then gave 4.83, 4.90 and 4.92 ms, on two cores each, with other benchmarks on the same disk. So the miss is larger than we had said.
[The earlier profile](lists-on-devices.md#what-an-urgent-addition-costs) put two fifths of the time in five files and eight syncs, and I did not repeat it. The median writes were 24.6 or 28.7 kB, and the worst of each twenty were 57, 45, 57, 70, 57 and 74.

**A day with a fold** wrote 53.1, 53.2 and 53.3 MB. The benchmark's older form, in which 100,000 ids at once cause the fold, gave 52.6, 54.4 and 52.9, where it once gave 56.
The day is 19.7 to 19.9 MB, and the fold is 33.4 for a file of 16.6. That is one copy for lookups and one for [the checkpoint](lists-on-devices.md#what-is-left). The cellular months were 12.9, 13.0 and 13.2 MB.

**The slow HTTP lookups are real, and the scheduler sets them.** Series 1 gave medians of 0.30 to 0.36 ms and 99th percentiles of 2.7, 2.5 and 2.4, with a wait of 153.
I blamed the hop to a worker thread, which doubles the threads that a lookup wakes. A trial answered on the API's own thread whenever the page was in memory, by `preadv2` with `RWF_NOWAIT`.
The control is a malformed request, which reads no list and wakes no worker. Each way ran twice, on four cores, in five rounds of 20,000 with the control between them.

| µs | The median, in the middle round | The 99th percentile: the middle round | The worst round | With four busy threads on those cores |
|---|---|---|---|---|
| With a worker | 171, 174 | 290, 341 | 1,219, 1,102 | 5,371, 5,080 |
| The trial | 145, 146 | 226, 221 | 1,480, 1,319 | 4,786, 100 |
| The control, in all four | 143 to 151 | 234 to 303 | 768 to 1,879 | 110 to 4,897 |

So the hop costs 27 µs, and the trial reached the control. But the slow rounds stayed, and the control has them too: they are waits for a core. The trial added a second way to answer, in five crates, and did not meet the target. It was dropped.

**The library's lookup** had medians of 5.0 to 5.3 µs in series 1, and 99th percentiles of 7.3, 7.5 and 7.8. Sixty rounds in series 2 gave 3.2 to 5.1, and 5.2 to 8.0.
Between those rounds, a bare read and hash of one random page took 1.4 to 1.8 µs, and 2.0 to 2.8 at the 99th percentile. So the page is two fifths of a lookup. The rest is parsing the id, the searches in memory and the walk through the page, which I did not time apart.

## One device

The transfer of 8 MB gave 185 Mbit/s (144 to 269) in series 1 with a busy host, and 485 (389 to 594) in series 2 with a wait of 0. Idle memory has grown from 13.6 to 16.6 MB. Of that, 11.1 are pages of the program's file and its libraries.
