# Pacing a drawer

## The problem

A gateway that [keeps no transfer](stateless-transfers.md) cannot pace one. It sends each answer in one burst, at its own line's speed. The truck must do the congestion control, share its
line with TCP, and keep its queue short, so that a revocation does not wait there.

## What was tried

The sender's [window](udp-congestion.md) needs only samples of what was sent and what arrived, so the drawer uses it unchanged. Frames need no numbers either: an answer comes in the order
that was asked, so each frame's first leaf shows what has been passed over.

The first version worked on loopback and with 1,000 real nodes. I then ran it on the modelled paths on which the sender is tested, and it failed 7 of 11 of those tests. All figures are simulated, over five seeds.
*Cost* is the bytes sent over those needed, and *slowdown* the time over the line's.

| What showed | Cause | Change | After |
|---|---|---|---|
| 12.5 kB at 4 kbit/s cost 7.0 | A timeout counted as loss, and the same leaves were asked for again while they queued | Silence only lets one short ask go, for other leaves. Loss is shown only by a later answer | 1.7, and under 1.3 from 50 kB on |
| 10 Mbit/s with 600 ms and a 30 kB queue: cost 1.80, slowdown 7.6 | Bursts of up to 40 frames into a queue of 21 | Bursts start at 10 frames and grow. One that loses its end halves them | 1.05 and 2.8 |
| 1% loss with jitter at 1 Gbit/s: slowdown 170 to 260 | A lost ask looked like a whole burst lost, and so did one that was overtaken | An unanswered ask counts as two frames. Asks may overtake by a quarter of a round trip | within that test's bound |
| A gateway that was busy for 5 ms: slowdown 20 | A sample in the middle of a burst left its start out of the measured train, so slow start never saw more capacity | One sample for each burst that arrives within 2 ms | under 2.5 |
| A policer at 64 kbit/s: cost 2.6, and 3.5 after the changes above | The loss at the end of a burst was reported with the next, and so after the cut. The window took it for the path's own | Loss from before the last cut is dropped, and small windows ask for two frames | under 1.3 |

Asking for an eighth of the window at a time, in place of a quarter, gave TCP about five points less of a deep queue. It doubles the gateway's work for each byte, so I left it.

## What remains worse than a sender

The drawer's own tests cover the paths of a cellular fleet, and leave these out or allow for them:

| Path | Drawer | Sender's bound |
|---|---|---|
| Beside CUBIC in a queue of 140 ms to 1 s | TCP gets 75 to 96% | 75%, or 90% with over a second |
| Beside Reno at 10 Mbit/s and 200 ms, with a short queue | TCP gets 28 to 40% | over a third |
| A policer at 2 Mbit/s with a round trip of 1 ms | cost 1.5, slowdown 4 | 1.3 and 2 |
| Frames scattered by a whole round trip | cost up to 1.5 | 1.3 |
| 1 to 25% loss on some very slow or very long paths | slowdown of 5 to 23 in the worst seed | 5 |

A burst meets a full queue more often than the model's evenly spaced TCP does. The gateway could pace a burst only by keeping it, which is the state that this design removes.
At very high loss, three asks in a row soon fail, and the truck goes back to a link.
