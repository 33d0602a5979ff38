# Congestion control for UDP

[udp-delay-and-reordering.md](udp-delay-and-reordering.md) supersedes its base round trip and its share beside TCP, and
[wire-supply.md](wire-supply.md) what it leaves open for gateways.

## The problem

UDP sent at its configured rate. On a slow path that was 49 times the bytes needed, and a TCP flow beside it fell from
1,914 to 8 kbit/s. The paths run from 4 kbit/s to 1 Gbit/s, with round trips of up to 90 s, and many lose frames at random.

## No crate fits

| crate | why not |
|---|---|
| `quinn-proto` 0.11 | Its controllers take an `RttEstimator`, which cannot be built outside the crate. |
| `s2n-quic-core` 0.94 | It calls itself internal, and needs Rust 1.95. Its BBR takes 2% loss for congestion. |

So the window is CUBIC, written here.

## Feedback

Lost frames are never sent again, so they need no sequence numbers. The sender polls every few frames and the peer reports a
running count of bytes, as in SSCOP and RLC. The relay's frames stay bare, and the receiver keeps four bytes of state. A poll
is a datagram of its own, which costs 5% at the smallest window and under 1% at a large one. In return it passes a hop that
drops large frames, which is how such a hop is found. The same poll is the knock and the keepalive, and since its id is
random, a report proves that the peer hears us. That replaced the renewal of cookies.

## What each change to CUBIC gains

From `udp/flow_tests.rs`, the worst of five seeds. Cost is bytes sent over bytes needed, and slowdown is time over the
path's limit.

| change | path | without it | with it |
|---|---|---|---|
| The path's own loss | 2 Mbit/s, 40 ms, 10% loss | the window collapses | slowdown 1.16 |
| A cap on the standing queue | 2 Mbit/s, 50 ms, deep queue | frames wait 5,035 ms | 41 ms |
| Slow start ends by the packet train | 10 Mbit/s, 600 ms, 2 MB | cost 1.31 | 1.08 |
| Probing starts again after calm rounds | 50 Mbit/s, 30 ms, 10% loss | slowdown 14.2 | 4.3 |
| Four polls before a stalled flow doubles its wait | 200 kbit/s, 100 ms, 50% loss each way | slowdown 133 | 30 |

The first of those runs showed that pacing below the least window had no useful floor, so loss now never slows a flow
below 4 kbit/s.

## What failed

- **Learning the path's own loss from any round after a cut.** On a policer the cut was not deep enough, its loss was
  learnt as the path's, and the level ratcheted up: cost 3.4. A cut now goes below what got through. Cost 1.16.
- **Learning it from every calm round while probing** did the same on a shallow queue: cost 1.39. Removed.
- **CUBIC's own slope beside Reno** left Reno 28% on a five-frame queue, since this window answers a loss a round later.
  With a slope of 0.3 frames a round, Reno keeps 38%.
- **Taking the packet train's word for good.** Jitter makes a train look slow, so probing after it speeds up with each step.

- **Counting up to 60% loss as the path's own**, not 45%: a policer then cost 6.5.
- **One round-trip sample for a receiver.** A late first answer slowed its timers for the whole transfer, and the sender
  idled 80 to 165 ms before each new request. A receiver now polls with its requests.

## What is left

- A fast, long path with random loss and jitter is still slow in the worst seed: 32 times the limit at 1 Gbit/s, 20 ms and
  1% loss, where Reno would be 140 times. One false cut early on costs seconds of CUBIC's growth.
- Beside a TCP flow that fills a deep queue, this flow gets a tenth to a quarter of the path.
- The first window is ten frames. Where the queue is smaller and already full, a 128 kB transfer cost 1.45.

# A gateway for 10,000 trucks

The old table was scanned for each frame, and held 256 guests. Now peers, timers and turns are in ordered sets, and the
node says which wires it has stirred. A dead NAT port gets one window and then only polls.

The limit is the time to send each truck the release, the patch and one header. The host was heavily loaded in all runs.

| step | result |
|---|---|
| Round robin, urgent wires first | 600 bytes in 1.60 times the limit. 4,000 bytes under bulk did not finish in 120 s. |
| A wire sends data in place of an empty reply | Waiting trucks had retried six times a second, and the replies took half the link. 4,000 bytes: 1.23 when quiet, 3.06 under bulk. |
| An urgent turn carries only urgent frames | A wire's own fair queue had put bulk frames into it. 4,000 bytes under bulk: 1.21, with 2,000 trucks on a fifth of the rate. |
| Ordinary traffic keeps 2%, not 5% | 600 bytes: 1.53 to 1.50. The rest is a spare symbol and the proof. |

Challenges were paced with a burst of 4 ms, so 2,000 trucks that polled in step were not all admitted in 120 s. They now
get a second's worth at once.

Still open. With 10,000 trucks under bulk the result is bimodal: 95 MB, or about 680 MB, and urgent patches of 600 and
4,000 bytes took 2.0 to 5.8 times the limit in every such run. With 2,000 trucks they took 1.2 to 1.5 in the last two runs.
Letting the pacer make up 20 ms, in case the gateway's thread was waking late, did not cure the delay.

## The memory had two causes

Both were reproduced with 400 wires and a 4 MB payload, by counting allocations (`tests/core/gateways.rs`).

| cause | before | after |
|---|---|---|
| A stream that is begun again starts at leaves of its own, so wires minted and held most of the payload's tree. | 69 MB, 209 mints | 20 MB, 49 mints |
| While the gateway was still receiving, each wire kept a B-tree of the leaves that its peer lacked. It is now a sparse bitmap. | 51 kB a wire | 7.5 kB a wire |

The first was the only suspect, but the whole tree of 8 MB is about 140 MB, so it could not explain 680 MB.

Two simpler cures were rejected without being built. Taking `touched` out of the seed leaves six starts, so a device that
comes back often gets repeats, and it bounds nothing. A plain cache would mint once a frame when wires take turns over more
subtrees than it holds. So a crowded node first substitutes a subtree that is in hand, and evicts only when wires can share
nothing. A node with 48 subtrees or fewer sends what it did before.

With both changes, the gateway for 10,000 trucks peaked at 104 and 168 MB in two runs. They shared two cores on a host at a
load of up to 190, and urgent patches took 1.5 to 12 times the limit when quiet and 3 to 20 under bulk. The delay is still open.
