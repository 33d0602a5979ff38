# Sending 8 MB to 1,000 trucks

## The problem

A gateway sent 8 MB to 1,000 trucks at 0.05 to 0.12 Gbit/s. The target is 5, and one core can hand the kernel 12 with segmentation
offload. Minting took 68% of the processor. Each wire started at leaves of its own and ordered 24 subtrees ahead, while the node
kept 96. So most subtrees were dropped before they were sent.

## What each change gains

The figures are measured with the `bulk` benchmark, one run each, in a build without link-time optimisation. The machine was heavily
loaded, so the processor time is the better guide. Each row includes those above it.

| change | case | Gbit/s | processor s/Gbit | peak MB |
|---|---|---|---|---|
| before | together | 0.12 | 8.6 | 45 |
| Wires share their starts, and the commons keeps those subtrees | together | 0.37 | 2.1 | 37 |
| Bursts with segmentation offload | together | 2.1 | 0.31 to 0.34 | 52 |
| | lossy | 1.3 | 0.51 | 53 |
| A gateway receives up to four batches in a turn | lossy | 2.4 | 0.35 | 102 |
| | together | 2.8 | 0.28 to 0.30 | 102 |
| A sender's own waits do not shrink the window | together | 5.7 | 0.19 | 85 |
| Only the first wire to need a subtree plans ahead | lossy | 1.2 to 1.6, at a load of 500 | 0.26 to 0.32 | 50 |

The last row also had the trial `55b53204`, which is described below. With 24 bundles, taking blocks in the same order once the commons
is half full gave 1.4 Gbit/s against 0.8. The processor time did not fall, so that may be noise.

[The manual](../docs/benchmarks.md#a-gateway-on-four-cores) has the final figures. Their host was shared: the three runs waited 154, 18 and 8 s
for its processors, and were faster in that order. Even the best misses the target in three of five cases.

## Why these designs

- **Shared starts, and not a larger cache.** Keeping 4,096 subtrees gave 0.52 Gbit/s at 152 MB in the first survey. A wire that takes
  whatever is in hand would also send a returning truck the same symbols at each contact. With three fixed starts, `touched` shows
  which of them are new.
- **Wires hold common subtrees weakly,** so dropping one visits no link.
- **A burst is decided once.** The queues, the stream and the pacers cost about as much for 45 frames as for one.
- **Bursts only while the thread is behind, or on a fast path.** Padding costs bytes that a truck may pay for. In the core's test, 1 MB
  costs 1.19 times in bursts and 1.12 singly with the default symbols. The worst size that was tried, a fleet's MTU of 700, costs 1.32
  against 1.14.

## Two collapses

Both made bursts shorter, which made the gateway busier.

Waiting trucks repeat their requests, about twice for each burst. One batch a turn did not keep up, so the socket dropped 60,000
datagrams in a few seconds, and its queue passed for the path's. It now drops none.

The window is also limited by the rate at which reports come. When a truck's turn came every 50 ms, that looked like a slow path, and
bursts fell to about 14 frames. The first guess was the cost of each frame, and it was wrong.

## What was rejected

With 2% loss on loopback, windows stay small. Scheduling noise looks like a queue beside a round trip of 0.1 ms, so the loss is never
learned as the path's own. `55b53204` ("Try overlooking 2 ms of queue while the sender is busy") took 0.36 s/Gbit against 0.28 without
it, in one run each. It would also hide the short queue of an uplink that all the flows share, so it was removed.

Sending from other threads was not built. The kernel takes about 30% of the node's thread, so the computed gain is at most 1.4 times.

## The small causes

`add_link` now takes a free place from a set, and an eviction visits only the links that were given the subtree. Neither was timed
alone. `settle` still visits every link on news, but idle trucks no longer have links. A route change opens a socket only for each
named peer. A guest costs one when its link opens, and when its route is narrow and is looked at again.

## What else was checked

- One transfer on loopback, in three alternate runs on a quiet host: 489, 391 and 393 Mbit/s before, and 429, 368 and 392 with bursts.
  The medians agree, but no run was faster than its partner.
- The seven `paths` cost 1.14 to 1.26 times the bundle, against 1.13 to 1.30 before. TCP's shares in `sharing` are as before.
- On an interface of 1 Gbit/s, the socket refused one send in 40 s.

## What is left

- Behind a policer of 96 Mbit/s, with no `rate` on the link, 1,000 flows lose 60% of what they send. Without bursts they lost 50%.
- Bundles that need more than the commons holds are served at the rate of minting, which was about 1 Gbit/s.
- `quinn-udp` turns offload off for a socket after one `EIO` or `EINVAL`. The gateway then sends single frames until it restarts.

## On a quiet host

Three alternate runs compared the mint cache alone (b3d889f5) with all the changes. With all trucks starting together they gave 0.57, 0.65 and 0.57 Gbit/s,
against 3.87, 4.98 and 4.97. At 2% loss they gave 0.53, 0.57 and 0.45, against 3.38, 4.15 and 4.15.
