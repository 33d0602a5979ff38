# Two targets that a gateway misses

A gateway should send twice the useful bytes of nginx with TLS, and [sent 1.3 to 1.9 times](stateless-transfers.md#results). It should spend 80 µs on each waking truck, and [spent 93](pushes-from-a-chronicle.md#what-it-gains).
We profiled both with `perf`, and tried three changes. None was kept.

The builds had no link-time optimisation, and the machine's load average was 60 to 100 on 32 cores. So these figures are processor time, and say little of elapsed time.

## Useful bytes

These are the `bytes` scenes of `BENCH drawing`, with 20,000 to 100,000 trucks.

| | 50 kB | 8 MB |
|---|---|---|
| The target, in Gbit/s for each core | 6 | 12 |
| Useful Gbit/s for each busy core | 8.0, in one run | 10.9 to 16.9, in ten |
| The kernel's share of that time | 52% | 39 to 43% |
| Of the whole: loopback's delivery, and zeroing fresh pages | 13 and 6% | 7 and 10% |
| Planning proofs and gathering their nodes | over 11% | about 26% |
| Copying symbols into the batch | 5% | 11 to 12% |
| The roofline, computed: the kernel's share alone | 15 | 36 |

So our own code has half of the time, and the roofline is over twice the target. For each busy core the gateway is near the target or above it. The quiet machine's runs gave 5 to 11 Gbit/s a core with all four busy,
and this machine could not keep four busy. That difference was not traced. The threads may slow each other through the cache, or through the one lock on the rate.

| Change, for 8 MB | Gbit/s for each busy core, in three runs in turn | The kernel's share | Outcome |
|---|---|---|---|
| None | 15.1 to 16.9 | 41 to 43% | |
| A plain loop over a proof's nodes, with its size inlined | 17.6 to 18.5 | 46 to 47% | A tenth less time. Not kept, since a release is linked with optimisation and may inline the same. That was not measured |
| That, and giving the kernel the symbols where they lie | 15.4 to 16.3 | 60 to 61% | Worse. Our copy fell from 14% to 3, and the kernel's rose from 6% to 23 |

Five or six earlier runs of each ranged from 11 to 19, and could not tell them apart. The kernel's share is the steadier measure, since the loop does not change the kernel's work.

**What stands in the way.** Each frame's proof is planned and gathered afresh, and each byte is copied twice. The second attempt shows that the copy cannot simply be dropped: the kernel is slower with a hundred short pieces than we are.
Nearly half of the time in the function that copies a node is its one load, which points to the cache. Frames that are made once for a usual `mtu` would remove both, and [cost bytes on the wire](stateless-transfers.md#the-design).
At 10 Gbit/s the uplink fills with about two cores, so an operator would gain nothing yet.

## Waking trucks

This is the `waking` scene of `BENCH day`, with 100 real nodes. The gateway got only about one of its four cores in the runs with 250,000 trucks. Each row is one run.

| Trucks | Receive buffer | Datagrams dropped by the gateway's sockets, for each truck | Sent by each truck | µs for each truck | 99% have all |
|---|---|---|---|---|---|
| 60,000, on an uplink as much narrower | 2 MB | 0 | 7.8 | 61 | 11 s |
| 250,000 | 2 MB | 3.5 | 16.5 | 71 | 17 s |
| 250,000 | 2 MB | 6.1 | 23.8 | 84 | 26 s |
| 250,000 | 2 MB | 6.5 | 24.9 | 94 | 29 s, and 2 trucks lacked one after 70 s |
| 250,000 | 64 MB | 1.2 | 13.6 | 69 | 17 s |
| 250,000 | 64 MB | 8.7 | 38.3 | 201 | 60 s, and 593 lacked one after 70 s |

In the first row the kernel had 56% of the time, and none of our functions had over 4%. So the roofline for these 20 datagrams is a computed 34 µs.

**What stands in the way** is the burst. A truck that is answered at once costs 61 µs, which meets the target. A crowd that wakes within a second leaves four cores a computed 16 µs for each truck, so the sockets overflow, and the cost rises with the retries.
A larger buffer only turns drops into delay, and trucks ask again after a second either way. It gave the best run and the worst, and needs a setting of the host too. What is left to try is a random wait before a truck's first poll, which would delay every truck that wakes alone.

## Does an arriving crowd settle?

160 real daemons had one name for four gateways, behind a path that passed a quarter of a datagram a second for each truck. The path dropped the rest, or first queued them for 1 or 3 s.
The trucks' rate fell from 1.6 datagrams a second to 0.6 and then 0.3, and all were in after 40 to 70 s. They left 7 to 14% more rows than there were trucks.
With a revocation and 8 kB to fetch from crowded gateways, and twice that capacity shared by both directions, 159 had the revocation after 70 s and all had both within 130 s.
So the pauses between probes do grow across moves. This small scene did not show the lasting overload that a million nodes did.

## A flaw of the benchmark

In 4 of about 30 runs for 8 MB, `BENCH drawing` gave no figure. The one whose output we kept had stopped because the release was not announced to all.
The likely cause is that a gateway which is still fetching opens links to 64 guests, and leaves routine news to those links. That benchmark's light trucks never report. We saw the 64 links in another run, and did not prove the rest.
