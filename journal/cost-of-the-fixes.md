# What the fixes cost in speed

The first group of fixes cost little in what was timed, and [the second](#the-second-group-of-fixes) doubled the time to publish some files.
In the first, publishing 8 MB of text took 41 ms longer (8%), and importing it 7 ms longer (12%).
The whole script used 8% more processor time. In each of these the new median is above the old range, but the ranges overlap,
and there are only three runs of each build. A transfer of 8 MB took 117 ms, against 162.

## Method

*Before* is `c62db97` and *after* is `cb4cb47`. Each was built with `cargo build --release --locked -p driftcast --bin driftcast`
and Rust 1.95.0. They ran on an otherwise idle virtual machine with 32 AMD EPYC cores, 126 GiB of memory and ext4, whose host is shared.
The runs alternated, before and then after, three times, with no warm-up. Each had a new issuer and new devices with default
settings. Caches were not dropped.

- The *text* is 242,424 sorted lines of 32 random hexadecimal digits, or 8 MB. The *noise* is 90,000,000 random bytes, and the
  *edit* replaces 16 of them in the middle. Every run had the same files.
- *Publish* is the whole of `issuer publish`, without `--urgent`. The search for private keys was not timed apart.
- *Import* is `device import` of an issuer's export into a new, stopped device, and *export* is `device export` from that device.
  The 8 MB are the text, and the 98 MB are the text and the noise.
- *Start* is from launching `device run`, on a device that holds those bundles, until it logs that it is ready.
- *Transfer* is from launching a new device's daemon until the text is in its `active/`, fetched over loopback UDP from a holder
  that had been ready for 0.3 s. It includes the receiver's start, so it is not the figure of the `transfer` benchmark.
  Each copy was compared with the original.

A shell script took the times. It polled for starts and transfers with pauses of 2 ms, and did those of 8 MB five times in each run.

## Every run

Times are in milliseconds, but for the last two rows. Those include making the files and the untimed steps.

| What | Before 1 | Before 2 | Before 3 | After 1 | After 2 | After 3 | Median before | Median after |
|---|---|---|---|---|---|---|---|---|
| Publish the text | 537 | 574 | 485 | 555 | 626 | 578 | 537 | 578 |
| Publish the noise | 1,455 | 1,141 | 1,198 | 1,133 | 1,161 | 1,281 | 1,198 | 1,161 |
| Publish the edit | 2,343 | 2,319 | 2,181 | 2,146 | 2,382 | 2,160 | 2,319 | 2,160 |
| Import 8 MB | 60 | 58 | 58 | 59 | 65 | 70 | 58 | 65 |
| Import 98 MB | 970 | 521 | 538 | 503 | 574 | 548 | 538 | 548 |
| Export 8 MB | 32 | 33 | 32 | 31 | 32 | 29 | 32 | 31 |
| Export 98 MB | 422 | 427 | 418 | 420 | 422 | 417 | 422 | 420 |
| Start with 8 MB | 19, 22, 19, 17, 23 | 18, 20, 18, 20, 19 | 21, 19, 20, 20, 18 | 19, 20, 21, 20, 30 | 19, 21, 21, 15, 18 | 20, 19, 22, 21, 22 | 19 | 20 |
| Start with 98 MB | 85 | 89 | 83 | 83 | 82 | 87 | 85 | 83 |
| Transfer 8 MB | 168, 171, 169, 156, 222 | 160, 110, 118, 164, 199 | 162, 114, 119, 120, 169 | 124, 108, 115, 130, 116 | 111, 121, 122, 111, 118 | 120, 117, 111, 109, 139 | 162 | 117 |
| Whole script, s | 12.2 | 11.0 | 10.7 | 10.2 | 11.0 | 10.7 | 11.0 | 10.7 |
| The machine's processor time for it, s | 22.7 | 25.3 | 24.0 | 24.7 | 27.8 | 26.0 | 24.0 | 26.0 |

Which step takes the extra processor time was not measured, nor were memory and machines with few cores.

## The second group of fixes

Publishing base64 or noise now takes about twice as long: 1,111 ms against 484 for 8 MB of base64, and 2,833 against 1,437 for
90 MB of noise. In both, every new run is slower than every old one. The cause was not measured; `7cf6608`, which widens the
search for private keys, is the first suspect. Every other step's new median is inside the old range. Importing 50 classes took from
182 to 438 ms before, so a small change in the cost of activation would not show.

*Before* is `81826bd` and *after* is `bb2be76`. The build command, Rust's version and the kind of machine are as above. The runs
alternated, before and then after, three times, with no warm-up. Each had new issuers, new devices and the same files.

- The *text*, the *noise*, *publish*, *import*, *start* and *transfer* are as above. The *base64* is 8 MB of encoded random bytes,
  in lines of 76 characters. Here the *edit* removes 20 lines of the text and adds 20.
- *Import the edit* is onto a device that has the text. A parcel carries whole payloads, here 3.65 MB, so this applies no patch.
- *Fetch the edit* is from launching the daemon of a device that has the text until the edit is in its `active/`, fetched over
  loopback UDP from an `issuer run` launched 1 s earlier. A patch can be used there, but the bytes sent were not counted.
- The *50 classes* have 990 bytes each, and come in one parcel to a new device.

A shell script took the times, polling with pauses of 2 ms. It did each step but publishing five times in each run, and those medians
are of all 15. Each copy was compared with the original. Times are in milliseconds, but for the last two rows, which include making
the files and the untimed steps.

| What | Before 1 | Before 2 | Before 3 | After 1 | After 2 | After 3 | Median before | Median after |
|---|---|---|---|---|---|---|---|---|
| Publish the text | 588 | 795 | 503 | 569 | 654 | 552 | 588 | 569 |
| Publish the base64 | 514 | 483 | 484 | 946 | 1,111 | 1,332 | 484 | 1,111 |
| Publish the noise | 1,589 | 1,221 | 1,437 | 2,822 | 2,833 | 3,133 | 1,437 | 2,833 |
| Import 8 MB | 75, 64, 81, 65, 71 | 72, 75, 77, 62, 62 | 60, 57, 62, 69, 76 | 59, 73, 63, 64, 63 | 74, 74, 67, 70, 73 | 70, 72, 63, 70, 80 | 69 | 70 |
| Import the edit | 91, 91, 95, 95, 85 | 92, 94, 101, 93, 94 | 82, 80, 80, 79, 78 | 80, 94, 84, 84, 82 | 100, 89, 91, 90, 103 | 79, 96, 81, 83, 86 | 91 | 86 |
| Import 50 classes | 182, 196, 245, 195, 220 | 385, 388, 438, 420, 413 | 248, 274, 363, 406, 337 | 298, 334, 284, 325, 316 | 355, 368, 301, 364, 429 | 276, 318, 375, 409, 409 | 337 | 334 |
| Start with 8 MB | 15, 19, 22, 18, 17 | 21, 19, 17, 21, 20 | 16, 15, 22, 19, 18 | 19, 19, 21, 21, 21 | 19, 21, 14, 19, 19 | 19, 23, 19, 16, 19 | 19 | 19 |
| Transfer 8 MB | 122, 114, 120, 142, 118 | 117, 127, 151, 124, 137 | 115, 105, 131, 149, 115 | 121, 125, 133, 114, 129 | 141, 124, 126, 134, 159 | 122, 104, 150, 119, 137 | 122 | 126 |
| Fetch the edit | 84, 101, 113, 63, 79 | 95, 87, 83, 89, 94 | 73, 82, 74, 75, 77 | 89, 77, 83, 72, 105 | 86, 69, 87, 94, 96 | 83, 76, 98, 73, 90 | 83 | 86 |
| Whole script, s | 21.5 | 23.3 | 22.0 | 23.7 | 24.7 | 25.0 | 22.0 | 24.7 |
| The machine's processor time for it, s | 92.2 | 100.8 | 94.8 | 86.7 | 89.1 | 105.1 | 94.8 | 89.1 |

In *Before 2* the machine's processors waited 3.7 s for the shared host, against 0.3 to 1.1 s in the other runs.

## The third group of fixes

No step's new median is outside the old range. *Before* is `6aa41d3` and *after* is `7991f0d`, built and run as above, alternately, four
times each. The *edit* removes 20 lines of the text, and the 20 *small* publications are urgent and have one line each. None used a bucket,
where a publication now syncs two more files. Each run ended at its first transfer, since the script then compared the wrong file, so that copy
was not checked. Times are in milliseconds.

| What | Before | After | Median before | Median after |
|---|---|---|---|---|
| Publish the text | 616, 540, 682, 727 | 615, 641, 666, 660 | 649 | 651 |
| Publish the edit | 278, 247, 404, 385 | 246, 337, 334, 404 | 332 | 336 |
| Publish 20 small | 573, 593, 606, 722 | 548, 731, 682, 726 | 600 | 704 |
| Export | 36, 34, 41, 56 | 34, 44, 43, 39 | 39 | 41 |
| Import | 84, 91, 101, 140 | 70, 101, 103, 113 | 96 | 102 |
| Transfer 8 MB | 134, 146, 215, 151 | 131, 176, 164, 153 | 149 | 159 |

In the simulator, `day` on seed 3 went from 5.72 s to 7.78 s, and `day-real` on seed 4 from 4.29 s to 5.76 s.
