# How hard a stamp should be

## The problem

A stamp makes each forged statement cost work, but the issuer pays the same work on every release. The target for an
urgent change to a 400 KB list is 1 s on 8 cores, and a search for a stamp has no upper bound.

## What was measured

`taskset -c 0-7 cargo run --release -p driftcast-issuer --example publish_times` publishes 100 such changes, with the
same seeds each time.

| stamp | machine (AMD EPYC) | median | worst of 100 |
|---|---|---|---|
| 24 bits | quiet, 12 runs | 0.24-0.30 s | 1.06-1.16 s |
| 23 bits | load of 135 on 32 cores, one run | 0.33 s | 1.19 s |
| 23 bits | load of about 170, one run | 0.46 s | 2.14 s |

The 23-bit runs were too disturbed to compare, and no quiet one was made. By arithmetic, 23 bits halves the search, so
the worst should fall to about 0.6 s; it also halves the cost of a forgery.

A throwaway loop that padded the block by hand and called SHA-256's compression function directly took 0.54 s for 2^24
nonces on one core, against 0.96 s through the ordinary interface. We did not keep it, as it puts part of a hash
function into our code.

## The choice

The default is 23 bits. Three later runs of `cargo bench -p driftcast --bench binaries -- publish` on a quiet machine, with 15
changes each, gave medians of 0.20-0.25 s and worsts of 0.55-0.93 s. The baseline, at 24 bits, gave 0.24-0.31 s and
0.59-0.69 s. So the median gains a little, and 45 samples are too few to show the tail shrinking. `issuer init --stamp-bits` and
`issuer rotate --new-stamp-bits` change it for a fleet.

## The delay under stamped forgeries, with the rebuilt relay

These are the seconds from meeting a holder to activating 400 urgent bytes, at 20% loss, as the median and the worst of 100
runs in virtual time. The flood takes no airtime, and 13,000 a second is far more than either link could carry.

| Stamped forgeries a second | 3 Mbps radio | 4 kbps beam, one way |
|---|---|---|
| 0 | 0.04 / 0.7 | 2.1 / 6.6 |
| 250 | 0.04 / 1.1 | 2.1 / 6.6 |
| 1,000 | 0.16 / 1.1 | 2.7 / 6.6 |
| 13,000 | 0.17 / 4.0 | 76 / 904 |

```sh
cargo run --release -p driftcast-core --example forgery_delay
```

The released code gave 9.1 / 96 and 50 / 459 in the last row. The beam here is still the released one.
