# Supplying a wire: slow holders, fast paths and several senders

This supersedes the last figures of [loopback.md](loopback.md), and what [udp-congestion.md](udp-congestion.md) left open for gateways.

## A slow holder minted and never sent

With a quarter of a core, a holder often served 7 to 60 kB/s. An asker that gets nothing tries other blocks. The holder then dropped its
batches and ordered new ones, behind the old orders, whose results nobody kept. Now a stream waits for at most eight subtrees, and keeps a
batch that it has not begun. At 5, 40 and 300 ms a mint, it mints at most 1.4 times what is needed. Stopping the asker from roaming
was not tried, since released askers roam.

## Loopback

8 MB is 6,600 frames, 220 mints of 1.3 ms on four threads, and 44 solves of 4 ms on four. Each node thread needs 60 to 85 ms, and storing
and activating about 35 ms. So the limit is near 110 ms, or 580 Mbit/s. All figures are from a quiet host. Its speed differs from run to
run, so each row has format 1 beside it.

| change, on top of those above it | Mbit/s | format 1 |
|---|---|---|
| before | 261 to 277 | 369 to 473 |
| Blocks go one after another, so solving overlaps receiving | 283 to 309 | 342 to 424 |
| A request does not lower what is owed | 301 | |
| No `malloc_trim` before a checkpoint that is only read | 348; 392 in a second rig | 387 in that rig |
| Blocks start at a subtree's edge, which saves one mint in five | 353 in the second rig | 360 |
| Frames are padded to one length and sent with segmentation offload, above 400 Mbit/s | 438 to 493 | 356 to 443 |

The second change removed a stall of 50 ms before the last two blocks: symbols that had arrived were subtracted again as in flight. At first
it kept all that was owed, which raised the cost at 4 kbit/s from 1.21 to 1.32. It now applies only to the oldest 25 ms of what is in flight.

The window was the wrong suspect, as it was three times larger than what was in flight. No nap, no pacing, eight threads, 24 orders or a
larger socket buffer each gained 2 to 7%, which is within the noise. The sender's thread was spending 13 µs a frame, over half in the kernel.

## Several holders

Each wire was asked for all that was needed. Now each is asked for the share that it has lately delivered, and a request is renewed when
others have brought an eighth of it. The figures are bytes received over the bundle's size, with 1% loss; one wire costs 1.09.

| senders | bundle | before | 1.25 times the share | 1.1 times (kept) |
|---|---|---|---|---|
| four holders at 20 Mbit/s | 500 kB | 1.81 | 1.36 | 1.34 |
| | 2 MB | 1.93 | 1.33 | 1.24 |
| | 8 MB | 2.29, in 1.9 s | 1.22 | 1.17, in 1.0 s |
| 15 units that forward to each other, the worst | 500 kB | 1.77 | 1.77 | 1.77 |
| | 2 MB | 1.27 | 1.27 | 1.26 |

Forwarders were already pruned. Giving each block to one wire, as BitTorrent does, was not built: it needs state across links, and a rule
against a wire that claims a block and dribbles.

## The gateway's delay was mostly the benchmark's

Counting the frames that trucks had read showed the link full while they fell behind. Each truck built its patch's tree at once, 1,250 to a
thread, which allowed 2,400 activations a second. The trucks now do that when idle, on 20 threads: 32 bytes fell from 2.1 times the limit to 1.2.

A spare symbol in a one-frame answer is lost with the rest, so it is no longer asked for: 600 bytes fell from 1.49 to 1.30.

A patch just too large to ride in its release still misses. It needs a second header and a proof, which alone are 1.3 times the limit.
Waiting trucks also repeat their requests about a dozen times, and the gateway's socket drops some. Slowing those was not tried.

A pacer that made up 20 ms had shown no gain, and with 3 ms the link stays full, so the daemon now uses the node's pacer.
