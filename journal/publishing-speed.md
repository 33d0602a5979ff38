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

Release 3f2bd40 and `37176a07` ran `bench/delivery.py --seed 2` in turn, three times each. No change was tried on that seed. The five kinds
ran side by side on six cores each, with one disk, and the last row on two more. The cells are milliseconds, with 3f2bd40's in brackets.

The large `tar.gz` edit is faster in every run, and large base64 in most. Most other ranges overlap. Many medians of small files are worse, and so
are those of 8 MB of JSON in a parcel and of 8 MB at 3 Mbit/s. Three runs cannot tell those from chance, since the time for a stamp is random.

| Link | File | 20 kB | Its edit | 8 MB | Its edit |
|---|---|---|---|---|---|
| UDP | Text | 130, 548, 301 (103, 318, 296) | 273, 331, 400 (262, 331, 361) | 1680, 2604, 2165 (1627, 2500, 2228) | 733, 893, 839 (785, 889, 1044) |
| UDP | JSON | 144, 909, 314 (137, 407, 153) | 334, 328, 460 (440, 344, 286) | 2011, 2019, 2469 (1806, 2364, 2270) | 702, 731, 766 (611, 762, 799) |
| UDP | `tar.gz` | 421, 214, 272 (251, 335, 211) | 358, 449, 408 (407, 450, 444) | 1697, 1466, 1414 (1633, 1700, 1473) | 6238, 6290, 6685 (10031, 10543, 10902) |
| UDP | Base64 | 156, 669, 211 (265, 566, 193) | 352, 524, 535 (303, 406, 435) | 970, 1069, 1215 (1603, 1849, 1412) | 1285, 1174, 1727 (1461, 1798, 1695) |
| UDP | Noise | 322, 316, 483 (159, 192, 200) | 422, 286, 271 (287, 471, 254) | 558, 531, 741 (585, 1245, 1097) | 667, 778, 621 (600, 675, 896) |
| Multicast at 100 Mbit/s | Text | 128, 135, 182 (183, 212, 125) | 246, 469, 336 (226, 256, 318) | 2336, 2572, 2320 (1810, 2225, 2787) | 681, 788, 898 (671, 831, 959) |
| Multicast at 100 Mbit/s | JSON | 122, 288, 157 (115, 402, 129) | 316, 198, 272 (253, 483, 339) | 2223, 2084, 2886 (1963, 2239, 3139) | 632, 778, 688 (703, 716, 909) |
| Multicast at 100 Mbit/s | `tar.gz` | 262, 606, 324 (337, 285, 345) | 452, 312, 383 (342, 377, 387) | 1895, 1991, 2222 (2632, 2103, 2191) | 5736, 5825, 6241 (10700, 9869, 10661) |
| Multicast at 100 Mbit/s | Base64 | 393, 239, 353 (601, 395, 214) | 459, 562, 347 (298, 242, 299) | 1669, 1673, 1772 (1787, 2154, 1932) | 1224, 1369, 1308 (1542, 1588, 1829) |
| Multicast at 100 Mbit/s | Noise | 395, 507, 285 (231, 419, 562) | 351, 262, 385 (254, 332, 344) | 1617, 1429, 1595 (1629, 1715, 1655) | 574, 773, 568 (560, 835, 897) |
| HTTPS through nginx | Text | 163, 370, 368 | 571, 412, 309 | 1683, 1845, 2549 | 721, 597, 744 |
| HTTPS through nginx | JSON | 159, 127, 104 | 256, 359, 300 | 1848, 1802, 2257 | 578, 819, 751 |
| HTTPS through nginx | `tar.gz` | 546, 346, 855 | 616, 433, 730 | 1695, 1510, 1894 | 6251, 5815, 5553 |
| HTTPS through nginx | Base64 | 181, 229, 296 | 312, 371, 421 | 1782, 1640, 1648 | 1174, 1060, 1341 |
| HTTPS through nginx | Noise | 223, 172, 292 | 366, 324, 275 | 997, 1109, 1032 | 604, 645, 772 |
| A parcel | Text | 627, 387, 574 (526, 547, 256) | 458, 599, 478 (283, 381, 535) | 2021, 1872, 1945 (1587, 2351, 2828) | 923, 962, 1584 (1004, 1111, 1337) |
| A parcel | JSON | 467, 368, 1202 (258, 517, 298) | 545, 257, 377 (393, 575, 655) | 2495, 2040, 3014 (1655, 2246, 2139) | 1171, 964, 795 (956, 853, 1243) |
| A parcel | `tar.gz` | 670, 417, 230 (305, 1058, 566) | 549, 485, 422 (400, 556, 499) | 1779, 1030, 1158 (1455, 1690, 1380) | 6113, 5837, 5837 (10278, 10380, 10559) |
| A parcel | Base64 | 401, 489, 511 (359, 852, 441) | 420, 394, 932 (388, 583, 553) | 1298, 1312, 897 (1143, 1216, 1705) | 1318, 1355, 1938 (1512, 1743, 2087) |
| A parcel | Noise | 665, 766, 385 (581, 378, 227) | 342, 463, 514 (359, 462, 433) | 718, 754, 1291 (972, 767, 763) | 1025, 785, 934 (738, 967, 880) |
| `publish` alone | Text | 130, 329, 219 (158, 291, 112) | 272, 332, 288 (200, 215, 286) | 1384, 1559, 1588 (1222, 1777, 1929) | 634, 655, 746 (663, 806, 943) |
| `publish` alone | JSON | 132, 185, 208 (87, 389, 135) | 276, 263, 259 (185, 343, 273) | 1494, 1292, 1965 (1310, 1739, 1762) | 606, 640, 672 (579, 661, 757) |
| `publish` alone | `tar.gz` | 335, 262, 273 (236, 301, 297) | 409, 281, 326 (317, 308, 350) | 1166, 909, 1130 (1393, 1448, 1180) | 3660, 3630, 3856 (7904, 8414, 8405) |
| `publish` alone | Base64 | 234, 290, 289 (277, 537, 201) | 270, 383, 366 (277, 377, 404) | 894, 952, 932 (994, 1386, 1148) | 1109, 1116, 1213 (1356, 1478, 1585) |
| `publish` alone | Noise | 342, 400, 253 (210, 174, 181) | 310, 250, 245 (224, 368, 248) | 393, 343, 538 (523, 675, 625) | 535, 608, 539 (506, 677, 819) |
| Multicast at 3 Mbit/s | Noise | 2109, 357, 292 (261, 915, 1287) | 581, 423, 398 (206, 714, 1015) | 31587, 32141, 28983 (29640, 30771, 28624) | 1087, 467, 884 (967, 753, 1056) |
