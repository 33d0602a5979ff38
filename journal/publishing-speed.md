# The time to publish

Publishing base64 or noise [had become twice as slow](cost-of-the-fixes.md#the-second-group-of-fixes). The cause was `7cf6608`, which
made the search for private keys look for short lines of base64. That splits the whole bundle into words, and noise has one in every
five bytes. Base64 pays four times, since it is decoded from each of four starts. In a profile of 8 MB of base64, that search and its
word reader had 35% of all samples, on one thread.

`bench/delivery.py` then showed a worse gap. Five changed records in a `tar.gz` of 8 MB took 10 s to become active, and 8 s of that was
`publish`. It ran the model of gzip six times in a row, at about 1.1 s each.

## Three changes

None changes a patch, a payload or what the search finds.

1. **A mask** (`0a37ec14`). Words are read off a mask of 64 bytes, with no branch for each byte.
2. **Side by side** (`99fc502d`). The four encodings are sought at once.
3. **Wrap once** (`fa322fdc`). The two versions are unwrapped at once. The differ tries its patch on the unwrapped old version that
   it has, and the issuer does not try a wrapped patch a second time. So the model runs twice in a row.

Each column adds one change to the column before it. The cells are the milliseconds of `issuer publish` in three alternating runs, with
release builds and 8-bit stamps, on 32 idle AMD EPYC cores. The files of 8 MB are those of `bench/delivery.py --seed 1`.

| File | Before | A mask | Side by side | Wrap once |
|---|---|---|---|---|
| Base64 | 941, 848, 865 | 752, 721, 703 | 591, 598, 496 | 659, 562, 532 |
| Its edit | 1212, 1109, 1062 | 1102, 986, 1051 | 765, 826, 767 | 913, 860, 750 |
| Noise | 322, 302, 286 | 241, 231, 206 | 200, 234, 177 | 203, 261, 182 |
| Its edit | 512, 459, 488 | 367, 420, 343 | 390, 400, 345 | 329, 413, 318 |
| 90 MB of noise | 2380, 3090, 2358 | 1984, 1959, 1826 | 1462, 1430, 1389 | 1439, 1520, 1382 |
| Its edit | 3559, 3963, 3392 | 3105, 3027, 2805 | 2616, 2476, 2339 | 2520, 2691, 2540 |
| `tar.gz` | 1062, 1029, 975 | 932, 1045, 894 | 702, 690, 674 | 740, 711, 697 |
| Its edit | 8384, 7666, 7527 | 7902, 7764, 7513 | 7897, 7486, 7256 | 3548, 3221, 3357 |
| Text | 1120, 1463, 1254 | 1145, 1227, 1225 | 1061, 1053, 1035 | 1065, 1143, 1080 |
| Its edit | 589, 764, 569 | 605, 598, 569 | 461, 539, 509 | 477, 508, 536 |
| JSON | 1286, 1186, 1232 | 1140, 1135, 1360 | 1215, 1086, 1370 | 1129, 1096, 1182 |
| Its edit | 574, 576, 616 | 563, 540, 818 | 468, 488, 713 | 512, 420, 398 |

Before `7cf6608` the medians were 1,437 ms for 90 MB of noise and 484 ms for the base64, on another day and other random files. They are
now 1,439 and 562. So all of the first loss is back, and most of the second. Half of the gain needs more than one core.

## What was not built

- Searching the four readings of base64 at once. Each may open a decoder with a dictionary of 512 MiB.
- Searching while the release is built. The verdict would have to reach the issuer's transaction before it signs.
- Running the model of gzip on several parts at once. It carries a budget of steps through the stream, and that is part of the format.
  So an edit to a large gzip file still takes two runs at the issuer and two at the device. `--decompress` avoids all four.

## Against release 3f2bd40

Release 3f2bd40 and `acb6f59e` ran `bench/delivery.py --seed 47` in turn, three times each. No change was tried on that seed. The five kinds
ran side by side on six cores each, with one disk, and the last row on two more. The cells are milliseconds, with 3f2bd40's in brackets.

The large edits of `tar.gz` and base64 are faster in every run. Most other ranges overlap, and some medians are worse, mostly of small files.
Three runs cannot tell those from chance, since the time for a stamp is random. Release 3f2bd40 has no HTTPS.

| Link | File | 20 kB | Its edit | 8 MB | Its edit |
|---|---|---|---|---|---|
| UDP | Text | 287, 96, 150 (391, 172, 88) | 225, 399, 256 (267, 231, 328) | 1472, 1643, 1757 (1708, 1644, 1569) | 684, 778, 778 (1009, 907, 832) |
| UDP | JSON | 81, 315, 115 (111, 129, 246) | 185, 376, 224 (282, 388, 220) | 1968, 1680, 1908 (2089, 1964, 1601) | 637, 471, 663 (645, 599, 881) |
| UDP | `tar.gz` | 236, 249, 596 (172, 192, 194) | 324, 503, 554 (453, 443, 376) | 1012, 1203, 1278 (1481, 1541, 1533) | 5564, 5876, 5897 (10855, 10868, 10312) |
| UDP | Base64 | 113, 252, 133 (233, 255, 468) | 223, 242, 350 (579, 363, 388) | 811, 1197, 1091 (1905, 1262, 1535) | 1066, 1178, 1023 (1508, 1347, 1437) |
| UDP | Noise | 244, 157, 173 (428, 445, 134) | 164, 472, 267 (132, 316, 185) | 505, 781, 596 (712, 706, 853) | 568, 520, 564 (703, 642, 678) |
| Multicast at 100 Mbit/s | Text | 244, 170, 134 (153, 132, 304) | 273, 392, 217 (315, 214, 292) | 2422, 2144, 1839 (1914, 1873, 1882) | 643, 753, 659 (800, 820, 891) |
| Multicast at 100 Mbit/s | JSON | 127, 365, 136 (214, 74, 489) | 308, 337, 226 (346, 188, 206) | 1939, 1862, 2349 (1970, 2018, 2615) | 559, 598, 597 (1155, 724, 746) |
| Multicast at 100 Mbit/s | `tar.gz` | 179, 238, 730 (236, 152, 232) | 356, 347, 401 (328, 477, 407) | 2022, 1978, 1913 (2063, 2201, 2788) | 5671, 5898, 6039 (10071, 10028, 10053) |
| Multicast at 100 Mbit/s | Base64 | 180, 122, 158 (346, 518, 434) | 277, 442, 196 (371, 564, 234) | 1482, 1752, 1814 (1789, 1753, 1767) | 1138, 1054, 1081 (1591, 1706, 1595) |
| Multicast at 100 Mbit/s | Noise | 225, 264, 218 (299, 197, 98) | 206, 261, 243 (346, 217, 198) | 1391, 1328, 1379 (1567, 1378, 1368) | 601, 780, 524 (575, 595, 639) |
| HTTPS through nginx | Text | 201, 198, 115 | 341, 295, 579 | 1725, 1708, 2530 | 790, 780, 918 |
| HTTPS through nginx | JSON | 229, 268, 526 | 267, 246, 256 | 2002, 2205, 1684 | 676, 727, 525 |
| HTTPS through nginx | `tar.gz` | 183, 389, 316 | 405, 370, 548 | 1511, 1586, 2300 | 5425, 6156, 5598 |
| HTTPS through nginx | Base64 | 346, 384, 186 | 368, 355, 377 | 1262, 1334, 1382 | 845, 1192, 1199 |
| HTTPS through nginx | Noise | 234, 143, 152 | 211, 312, 233 | 1266, 1299, 1358 | 492, 669, 557 |
| A parcel | Text | 368, 245, 284 (271, 217, 579) | 706, 298, 454 (512, 317, 354) | 2000, 1546, 1642 (2055, 2043, 2116) | 1077, 933, 1092 (900, 904, 1191) |
| A parcel | JSON | 442, 279, 332 (163, 322, 395) | 462, 649, 457 (360, 424, 491) | 1814, 1720, 1777 (2265, 2489, 1650) | 1129, 749, 773 (844, 843, 953) |
| A parcel | `tar.gz` | 590, 304, 513 (272, 692, 359) | 585, 425, 390 (425, 464, 506) | 1323, 1720, 1032 (1450, 1743, 1311) | 3376, 3514, 3579 (8189, 8376, 8242) |
| A parcel | Base64 | 551, 677, 476 (227, 740, 453) | 455, 481, 632 (720, 550, 485) | 1056, 1400, 1187 (1314, 1854, 1624) | 1062, 1434, 1198 (1838, 1750, 1704) |
| A parcel | Noise | 252, 230, 305 (459, 306, 175) | 382, 518, 337 (355, 518, 380) | 834, 691, 884 (719, 876, 707) | 762, 533, 866 (654, 1140, 862) |
| `publish` alone | Text | 208, 123, 119 (161, 111, 164) | 243, 282, 296 (274, 202, 237) | 1324, 1237, 1332 (1320, 1292, 1286) | 632, 678, 699 (682, 743, 750) |
| `publish` alone | JSON | 104, 266, 157 (110, 105, 292) | 233, 322, 202 (297, 234, 193) | 1340, 1204, 1378 (1377, 1516, 1250) | 569, 536, 514 (548, 613, 684) |
| `publish` alone | `tar.gz` | 183, 216, 429 (144, 166, 181) | 292, 288, 429 (324, 399, 371) | 856, 963, 967 (1074, 1190, 1306) | 3310, 3620, 3591 (7957, 8105, 7925) |
| `publish` alone | Base64 | 235, 294, 143 (223, 287, 415) | 298, 289, 304 (365, 360, 330) | 675, 985, 864 (1155, 1052, 1312) | 993, 1086, 994 (1421, 1348, 1382) |
| `publish` alone | Noise | 199, 140, 179 (308, 176, 75) | 158, 229, 225 (178, 306, 189) | 517, 498, 388 (487, 497, 517) | 517, 475, 481 (520, 590, 581) |
| Multicast at 3 Mbit/s | Noise | 384, 708, 422 (246, 176, 269) | 480, 513, 309 (423, 504, 347) | 29438, 30508, 30352 (30409, 31652, 31477) | 908, 801, 1021 (857, 1016, 901) |

## With rollouts in the program

d3fc6083 and 3f2bd40 ran in turn on 32 idle cores, with `--links udp --seed 61`. These are all three runs, in milliseconds, with 3f2bd40's in brackets.
The third run of d3fc6083 waited 30 s for the host's processors, and no other waited over 6 s. The median for an edit of noise is a tenth slower, and the two ranges overlap.

| File | 20 kB | Its edit | 8 MB | Its edit |
|---|---|---|---|---|
| Text | 177, 125, 193 (166, 109, 191) | 238, 182, 221 (190, 266, 272) | 1434, 1517, 1913 (1803, 1818, 1873) | 700, 720, 1024 (984, 885, 967) |
| JSON | 92, 108, 232 (121, 138, 91) | 234, 213, 242 (247, 245, 437) | 1614, 1658, 1934 (2018, 1983, 1985) | 476, 571, 639 (762, 574, 780) |
| `tar.gz` | 176, 200, 154 (184, 169, 316) | 264, 300, 283 (319, 277, 366) | 1074, 1143, 1025 (1329, 1174, 1295) | 5423, 5559, 6449 (10327, 10158, 10570) |
| Base64 | 177, 202, 215 (204, 131, 159) | 287, 288, 291 (362, 191, 313) | 850, 892, 836 (1187, 1052, 1246) | 974, 1038, 1108 (1330, 1391, 1460) |
| Noise | 95, 151, 158 (149, 145, 150) | 174, 174, 170 (148, 193, 157) | 475, 428, 1023 (636, 492, 568) | 705, 500, 914 (705, 527, 643) |
