# The differ

**Problem.** About 3% of trucks first meet a holder on a 4 kbps beam, where a byte costs 2 ms and a truck several
versions behind needs several patches. Twenty 16-byte ids added to an 8 MB list and twenty removed are about 380 B of
information. zstd made 1,393 B of that and took 9 s; qbsdiff made 715 B and took 0.9 s.

**Options**, all built and run on the histories that `bench/patch_corpus.py` writes, with every result checked:

- zstd with the old version as a prefix, long-distance matching and a 16 MB window, at levels 9 and 19;
- qbsdiff 1.4.4, and bidiff 1.0.0 followed by zstd 19;
- *varints*: our own greedy matcher, steps as varints, hex literals packed to nibbles, zstd where it pays
  (commit 2087eff; ac24b60 has the comparison of these five);
- *modelled*: the same matcher with an arithmetic coder. Steps have adaptive models. Literals are predicted by mixing
  eight contexts, after both ends have trained on the old version around the edits (commit 199c27a).

Median patch in bytes. The first two histories are real; "20" is 20 entries added and 20 removed.

| History | zstd 9 | zstd 19 | qbsdiff | bidiff | varints | **modelled** |
|---|---|---|---|---|---|---|
| UEFI revocations, JSON, 387 KB | 86 | 74 | 183 | 83 | 42 | **28** |
| CISA catalogue, JSON, 1.2 MB | 484 | 419 | 705 | 583 | 420 | **282** |
| hex ids, 400 KB, 20 | 622 | 548 | 676 | 839 | 479 | **402** |
| hex ids, 8 MB, 20 | 1,580 | 1,393 | 715 | 1,443 | 496 | **412** |
| hex ids, 1.5 MB, 200 | 5,497 | 4,646 | 4,437 | 6,993 | 4,148 | **3,698** |
| hex ids, 8 MB, 20,000 | 931,146 | 431,966 | 351,573 | 454,673 | 346,776 | **342,341** |
| binary ids, 8 MB, 20 | 1,361 | 1,237 | 792 | 1,178 | 490 | **402** |
| DER CRL, 1.75 MB, 20 | 3,279 | 916 | 1,021 | 1,153 | 728 | **548** |
| log, 2 MB, 50 lines appended | 764 | 717 | 1,020 | 937 | 732 | **360** |
| text, 1.2 MB, 30 edits | 740 | 532 | 678 | 828 | 441 | **276** |
| text, 1.2 MB, 3,000 edits | 38,646 | 27,921 | 31,450 | 49,736 | 32,165 | **21,105** |
| tar, 1.4 MB, 10 edits, new times | 6,033 | 4,416 | 5,090 | 7,202 | 5,291 | **3,885** |
| noise, 8 MB, 5% replaced | 400,801 | 400,854 | 402,456 | 400,397 | 400,025 | **400,016** |
| noise, 8 MB, all new | 8,000,195 | 8,000,195 | 8,041,941 | 8,000,209 | 8,000,001 | **8,000,001** |
| log, 8 MB, all new | 1,244,824 | **1,125,124** | 1,444,105 | 1,827,194 | 1,466,451 | 1,248,834 |

Milliseconds to make / apply, on one core of a loaded machine (repeats differed by up to 2x):

| History | zstd 9 | zstd 19 | qbsdiff | bidiff | varints | modelled |
|---|---|---|---|---|---|---|
| hex ids, 400 KB, 20 | 3 / 0.1 | 50 / 0.1 | 22 / 1.4 | 24 / 0.2 | 1 / 0 | 124 / 6 |
| hex ids, 8 MB, 20 | 84 / 0.5 | 9,020 / 0.9 | 855 / 24 | 1,139 / 4 | 44 / 1 | 186 / 19 |
| text, 1.2 MB, 3,000 edits | 13 / 0.4 | 711 / 0.5 | 70 / 7 | 232 / 2 | 45 / 0.4 | 620 / 91 |
| noise, 8 MB, all new | 103 / 0.7 | 6,724 / 0.7 | 9,901 / 1,322 | 19,609 / 2.5 | 347 / 0.7 | 163 / 1 |
| log, 8 MB, all new | 398 / 20 | 31,796 / 31 | 5,420 / 486 | 14,273 / 60 | 6,095 / 9 | 1,049 / 8 |

A 100 MB hex list takes 140 ms for 20 ids (423 B), and 5.7 s if all are new, of which 3.5 s is compression.

**Choice: modelled.** It is smallest on every history that shares anything, so a best-of with other differs would gain
nothing. The price is a format of our own, and about 10 ms more to apply a step. The 84 B that it saves over varints on the
8 MB list are 170 ms on the beam. The model stops at 64 KB of literals and 64 KB of training, which bounds that price; larger
literals go to zstd. The issuer picks the training size for each patch, and a larger one only if it saves 0.5%. A decoder
written in Python from the format's page alone, by the same author, applied the golden patch.

**What went wrong, or did not matter.**

- Varints looked good enough at 479-496 B, but that is 25% over the information. Each edit spent 3 bytes on a position worth
  about 19 bits, and 2 more on lengths that hardly vary.
- The slow case was expected to be files that share nothing. It was files that share only short phrases: two unrelated logs
  took 6.1 s, since every position has many candidates. The search now turns shallow after a million tries (1.7 s), and then
  tries only every fifth position (1.0 s). That costs 1.9% on the list with 20,000 changes. Requiring 32-byte matches alone,
  or speeding up sooner after a miss, gained nothing. Random text in two letters still takes 1.8 s for 8 MB, mostly in zstd.
- Tuning the mixer did little: learning rates over a factor of 8, and first weights from 0.15 to 0.37, moved no id list by
  more than 0.7%, and no history by more than 4.5%.

## Compressing a whole bundle

Devices recompress checkpoints, so this must be quick, small in memory and the same everywhere. No zstd level suits both
kinds of list (bytes, and milliseconds for the `zstd` command):

| Settings | hex ids, 8 MB | CISA catalogue, 1.2 MB | log, 8 MB |
|---|---|---|---|
| level 1 | 4,075,532 (46) | 139,887 (15) | 1,392,855 (45) |
| level 3 | 4,150,808 (188) | 130,309 (16) | 1,483,361 (93) |
| level 9 | 4,239,762 (772) | 107,029 (45) | 1,242,429 (382) |
| level 19 | 3,596,897 (15,203) | 96,266 (1,069) | 1,108,015 (12,840) |
| optimal parser, 4 KB window | 3,634,423 (424) | 198,873 (78) | 1,316,650 (274) |

Higher levels make hex *larger* until the optimal parser starts to price matches, and that parser needs only a tiny window
there. So inputs over 1 MiB try three settings on 256 KiB and take the best: 3,635,804 B in about 0.3 s for the hex list, and
108,664 B in 33 ms for the catalogue. Smaller inputs always get the thorough parser.

## Removing the cliffs

The choice above was wrong about one thing: a best-of does gain. It had been judged on histories that suit exact copies.
Three faults showed the rest: 31 s for 80 MB with a bit flipped in every 40 bytes, 8.5 KB against zstd's 0.9 KB for rows
removed from repetitive JSON, and 235 KB against bsdiff's 53 KB for a rebuilt SQLite file. I wrote about 90 pairs of
versions, and compared each with the better of `bsdiff` and `zstd -19 --patch-from`. Thirteen of them were written after the
first design ran, to break it, and two did. `bench/patch_corpus.py` keeps one of each kind.

The first three changes went in together, so their figures are against the rivals and not against each other.

| Change | Case | Before | After | Better rival |
|---|---|---|---|---|
| Index sorted by offset, searched nearest first, with windows that straddle the last mismatch | 20 rows out of 8 MB of JSON | 8,500 | 67 | 270 |
| Copies with fixes, as in bsdiff, by sum or by exclusive or | rebuilt SQLite | | 17,303 | 18,951 |
| | a bit in every 40 bytes | | 59 | 15,745 |
| A zstd frame with the old version as prefix | 8-byte records shuffled | | 670,898 | 702,569 |
| A direct search for 6 bytes just past the last copy | a column removed | 152,081 | 3,051 | 4,526 |
| | a column added | 181,172 | 8,985 | 8,674 |
| A step's three numbers in one column, not three | 12-byte records padded | 7,395 | 2,981 | 4,406 |
| Guess that the drift changes as it last did | records reversed | 31,178 | 3,200 | 4,542 |

A last set of 24 new kinds found one more cliff: 24 MB of 12-byte records, shuffled, cost 2.17 times bsdiff. They are too
short for the index at that size, and zstd's fast parser missed half. Now the fast parser is only a probe, and the lazy one
follows if it found anything: 0.94.

The worst ratios are now 1.25, for an image shifted sideways, and 1.16, for a SQLite file whose row numbers all move. Small
patches did not change: 415 bytes for 20 ids in 8 MB, where it was 412.

**Time.** The search used to turn shallow for good after a million tries, and its stride grew to 64 at 80 MB. Now token
buckets ration the thorough search and the looks at the index, and the stride stops at 8. CPU seconds to diff 80 MB:

| Case | First design | Shallow search spares the index; cheap zstd over 40 MB | Second bucket; a quarter of the tries |
|---|---|---|---|
| a bit in every 40 bytes | 8.8 | 6.1 | 3.6 |
| unrelated noise | 7.5 | 3.7 | |
| lines shuffled | 42 | 26 | |
| two letters at random | 102 | 50 | 40, of which 22 is the compression that format 1 also does |

The price is time on large patches: 2 to 6 s for 8 MB that shares little, where it was about 1 s. The rival forms run on a
thread each. Such a patch is over a megabyte, and takes far longer to send.

**What failed.** Guessing that the next copy *starts* as far on as the last did: one chance byte at the end of a copy throws it
off, and the drift has no such fault. Pricing literals by the new version alone: an added constant column makes them look
cheap, and the copies were dropped (181 KB again). A suffix array was not tried, since bsdiff's time on unrelated files is
the cliff to avoid.

## Smaller checkpoints

Checkpoints grew by up to 40% on passing 1 MiB, where the thorough parser became too slow. KB and CPU milliseconds:

| Input | Format 1 | zstd, optimal | bzip2 | xz -1 | xz -6 | best PPMd | **now** |
|---|---|---|---|---|---|---|---|
| CISA catalogue, 1.2 MB | 107 / 33 | 96 / 703 | 87 / 134 | 112 / 38 | 98 / 295 | 71 / 98 | 72 / 204 |
| names in JSON, 1.3 MB | 453 / 79 | 441 / 610 | 380 / 91 | 455 / 127 | 427 / 685 | 348 / 178 | 349 / 225 |
| log, 8 MB | 1,248 / 201 | 1,106 / 4,190 | 933 / 655 | 1,292 / 571 | 972 / 7,423 | 732 / 395 | 732 / 660 |
| counted rows, 8 MB | 116 / 64 | 80 / 1,771 | 147 / 424 | 31 / 79 | 59 / 3,038 | 144 / 149 | 32 / 295 |
| DER CRL, 4 MB | 2,245 / 157 | 2,077 / 2,190 | 2,026 / 311 | 2,196 / 626 | 2,052 / 2,397 | 1,943 / 954 | 2,094 / 937 |
| SQLite, 3.6 MB | 1,806 / 97 | 1,662 / 1,781 | 1,645 / 235 | 1,613 / 683 | 1,454 / 1,653 | 1,526 / 970 | 1,638 / 814 |
| hex ids, 8 MB | 3,635 / 293 | 3,596 / 6,484 | 4,082 / 588 | 4,195 / 2,152 | 3,844 / 11,320 | 3,792 / 240 | 3,636 / 434 |

I expected the answer to be better zstd settings. PPMd is both smaller and quicker than zstd's optimal parser on text, and
its time follows its output: about 12 ns a byte read and 450 ns a byte written. So the budget is counted in those units,
the slow codec stops when it is spent, and zstd takes the rest. Any rule that picks one codec by size has a cliff, and this
has none. The most that a checkpoint took in format 1 was about 0.5 s, at 1 MiB; the most now is about 1 s, or 1.7 s inside
gzip. Expanding is no longer free: up to 0.7 s, where zstd took 20 ms. bzip2 is the runner-up, and loses 10% to 27% on text.

Wrapped checkpoints save 14% on a PEM CRL, 25% to 46% on gzip, and 81% on a zip of small members. Halving PPMd's 16 MiB costs 15% on
the catalogue and nothing elsewhere, so it stays. With the daemon's allocator settings, remaking a checkpoint peaked at 26 MB
beside the bundle.
