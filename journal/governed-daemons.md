# The governor in real daemons, and under floods

The governor was tuned on the simulator's cases. These are the faults that the daemon, the core's flood tests and the random
fleets then showed. Timings of real daemons are left out, since the machine was overloaded.

## One measurement of the radio

The daemon used to measure a multicast link's rate itself. Now it hands over one frame, and polls the core when `SIOCOUTQ` says that
the frame has left. A socket's writability alone is not enough, since its least buffer takes several short frames. Where 2 ms of the
rate holds a full frame, that much may queue, so that the radio is not idle while the thread wakes. Three things that the
simulator lacks had to be allowed for in the core. I found them by reasoning, and each has a unit test.

| What a real driver meets | Wrong conclusion | Remedy |
|---|---|---|
| It wakes 1 ms late on a fast link | A slow radio that collides | Waits count in units of at least 3 ms |
| A token bucket lets the first frames through at once | A hidden queue, whose rate is unknown | A train of 8 frames that is held back gives the rate |
| A KISS modem is paced with a frame in hand | Its wait for the channel is a collision | A rate from the driver turns that evidence off |

An interface that is faster than its configured rate looks like a hidden queue, so each frame carried its whole proof.
For 8 MB over a veth pair at 3 Mbit/s the holder sent 11.2 MB, against 10.1 MB without whole proofs and 9.8 MB before the
governor (one run each). [measuring-the-radio.md](measuring-the-radio.md) has the remedy.

## Four ways to stall a device

| Fault | Before | With this change alone, or added to those above it |
|---|---|---|
| Any frame heard after a device's turn was due drew a new turn, so a dense flood took every turn. A turn now lasts a slot | Four flood tests never delivered | Three pass. 1 MB under 13,000 junk frames a second takes 5.3 s, against 3.4 s in calm |
| That junk, at about 30 times the link's rate, counted as airtime. Over 4 times the rate it no longer does | 5.3 s | Within 1.1 times the calm |
| A pair's lease was 128 slots, which is a minute at 25 kbit/s, and kept the holder on a payload that the asker had dropped. It is now at most 2 s, unless the asker grants more | 70 KB that is replaced every 2 s never arrived | 63 s |
| An ordinary statement that did not fit a frame counted as begun, and blocked urgent ones while it waited for its share | At 7.8 kbit/s with a distractor, the urgent release was never sent in 600 s on one seed | It arrives on all of five seeds, after 3 to 372 s |

For the last I first blamed the share of answers, which the liar's probes use up. Neither sparing overdue probes the debt, nor giving
urgent statements a share of their own, changed that seed's outcome at all. That should have sent me to the statement queue sooner.

On that slow radio a device's turn comes only every 30 s, and in two of the five seeds an ordinary bundle was still missing after 600 s.
A turn every 10 s, unless frames collide, finished all five. It also took `sleepy-sensors` from 22 to 41 s up to 20 to 52 s, with two of
its four seeds missing the target for ordinary bundles, so I dropped it. Instead the turn shortens to 5 s only once the bucket has been
overfull for 30 s, which devices that obey the draw cannot bring about. That finished all of eight seeds, with the urgent bundle after 3 to 337 s,
and `sleepy-sensors` took 21 to 27 s. It is still slow under such a liar.
