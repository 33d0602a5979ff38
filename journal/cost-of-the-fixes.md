# What the fixes cost in speed

The fixes cost little in what was timed. Publishing 8 MB of text took 41 ms longer (8%), and importing it 7 ms longer (12%).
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
