# Making the lab tell the truth

## The problem

The first relay was within 20% of the limit on every case, and the lab said so. An audit then added carrier sense, a driver's
queue and three cleverer liars as switches, and several cases never finished. So the lab had been flattering the relay in four
ways: senders took perfect turns, the driver had no queue, liars with a ratio spoke only just after a genuine frame, and
neither frame overhead nor the beacons of a device that was alone were counted.

## The first relay in the new lab

This is the relay of 5574b7b, at 8bc6c64, with the driver changed to fill the radio's queue as that release's daemon did.
Seed 1, unless three are given. C99 is in seconds, and "sent" is what all honest devices sent.

| Case | C99 | Target | Ideal relay | Sent, MB |
|---|---|---|---|---|
| `pass-patch` | 0.41 | 0.5 | | 310 |
| `pass-50kb` | 0.61 | 0.7 | | 317 |
| `pass-8mb` | 31.0 | 32 | 27.9 | 1,640 |
| `yard` | 4.07 | 4.3 | 3.51 | 8 |
| `crowd` | 4.08 | 4.5 | | 177 |
| `flood`, `saturation`, `dependent`, `liars` | 4.15, 3.62, 3.06, 3.99 | 4.5, 4.5, 5, 5 | | 5, 5, 4, 232 |
| `churn` | 0.97 | 1.5 | 0.45 | 1,816 |
| `duty` | 9.14 | 10 | 5.83 | 20 |
| `convoy` | 5.39, and T99 158 | T99 35 | 3.51 | 68 |
| `stranded` | never | 1.0 | 0.32 | 75 |
| `sensor-yard` | 41; the 60 KB misses ten minutes | 2.0; 24 | 0.14; 12.5 | 19 |
| `rush-hour` | 5.87; the 2.5 MB never | 2.0; 150 | 0.06; 102 | 556 |
| `hidden-pair` | never | 6 | 3.70 | 434 |
| `platoon` | 233 | 11 | 3.70 | 545 |
| `big-yard` | never; 45% miss | 15 | 3.70 | 1,516 |
| `crowd-real` | 69, 49, 48 | 5.5 | 3.70 | 883, 586, 574 |
| `queued` | never on all three | 1.0 | | 908 |
| `muzzle` | never on all three | 1.5 | | 214 |
| `muzzle-1mb` | never | 11 | 6.99 | 94 |
| `day` | 5.58 | 5 | | 34,368 |
| `day-real` | not finished: a quarter of it took 25 minutes on one core | 6 | | |

The audit had `crowd-real` collapse on 4 seeds of 10 with carrier sense alone. With the queue as well it collapsed on 3 of 3. Most of
what `day` sends is lone beacons, which had not been counted at all.

## Choices in the radio

- **Sensing takes a slot.** If a count froze at the very instant that another frame began, two senders would collide only when
  their slots were aligned to the microsecond. A radio that is to start within 13 µs now goes anyway.
- **All state is in the radios.** Each keeps when it last heard anything and its own count, so windows and threads still cannot
  change the record, and the test that says so now includes carrier sense and duty cycles.
- **Alarms are lazy.** A frame delays the count of everyone in its channel. Moving a thousand alarms for each frame would have cost
  a logarithm each, so an alarm stays where it is, and is moved when it rings too early.
- **The driver.** 7e78735 kept two frames below the node. The new relay measures contention by how late it is polled, which needs
  none below it, so d5415e8 hands down one at a time. `queue_frames` is then accepted and has no effect, which is the truth.
- **Lone beacons are really made.** The alternative was to keep skipping them and estimate their bytes. That would have bound the
  new relay to beacons that leave no trace in its state, and no budget could have been metered.

## Speed tricks

Lagging listeners, parties run in slices and the spinning pool all assumed ideal turns, in which a new frame joins the back of a
queue. They were over 550 lines, and 7e78735 deleted them together with the skipping of lone beacons. A device that is alone is
now a task of its own, so its beacons are off the critical path.

I guessed that this would cost little, since the journal could not show the gain of lag or of the lookahead by itself. That was
wrong for the four together. On 400 s of the whole fleet (`bench/slice.py`), with the first relay and 32 idle cores, three runs each:

| | Wall time | Processor time |
|---|---|---|
| With the tricks (188b72d) | 18.2 to 19.5 s | 491 to 509 s |
| Without (7e78735) | 32.8 to 35.1 s | 514 to 539 s |

Remembering refused signatures (15d4fc8) was added instead. They were 45% of a profile of `muzzle`, in which every truck checks the same
20,000 forgeries. Only failures are remembered, so the cache can never make a device accept anything.

With the new relay the same slice did not finish in 65 s; it was 71 to 91% done at its last report, on about 900 s of processor time. So the
whole day misses its 90 minutes, probably by more than twice, and would still miss with every core busy. In a profile of `day`,
16 to 21% went to composing requests, mostly the map of leaves in each lone beacon.

I then tried the simplest way to share out a flooded yard that holds under carrier sense too: while other threads are idle, a
frame's listeners take it in on rayon's pool (799a4b1). The records were the same, but the slice was only 14 to 28% done at that
report, with 300 s of system time, probably from waking threads for each frame. The first round had found the same, which is
why its pool spun. b803b52 removed it. The next things to try are cheaper lone beacons, and a spinning helper for this one step.

## Forty real daemons against the simulator

`bench/shaped.py` passes every daemon's frames through one token bucket. A bridge with a bucket on each port would not share the air,
and a frame that crosses a veth pair is no longer charged to its socket, which hides the queue. So each daemon has a macvlan on one
shaped interface, and a bridge reflects the frames back.

| Real over simulated | Time | Bytes |
|---|---|---|
| Before the governor, one run | 1.00 | 0.98 |
| With it, replaying whichever request was heard first; three seeds | 1.03 | 1.40: real runs of 13.9, 19.5 and 19.7 MB against 14.0 |
| With it, replaying an open request; three runs of one seed | 1.02 to 1.05 | 1.00 to 1.01 |

The second row's real runs fell into two groups. I take it that the program had caught a request that chose the gate's own label,
which keeps the gate sending, while the simulated liar had not. The frames were not recorded, and the simulator did not give 19 MB with
other replayed requests (11.6 and 16.4), so this is not proved. Both sides now replay an open request.

## Real daemons against the simulator, with capsules

`bench/shaped.py` runs a gate and 39 trucks as real daemons, on a multicast link that one token bucket holds to 3 Mbit/s and that
loses a fifth of each receiver's frames. A program replays a request to the gate ten times a second. The script simulates the same
scenario, and fails if the times or the bytes differ by over 30%. The bucket gives turns, so collisions are not compared.

In one run on a busy 32-core AMD EPYC, the real daemons took 0.99 times as long as the simulated ones for four releases, and both put
19.7 MB on the link.

`bench/shaped_beam.py` does the same for a real issuer and 100 daemons on a 4 kbit/s beam, which the script shapes, with 600 ms of latency and
10% loss. Trucks tune in during the 100 s after a revocation. It fails if the mean waits differ by over a fifth. These are seconds on the same
machine, over seeds 1 and 2, or seed 1 for the last row.

| Issuer | Trucks | Real: mean; C99 | Simulated |
|---|---|---|---|
| with capsules | with capsules | 3.06; 5.3 | 2.96; 5.0 |
| 3f2bd40 | 3f2bd40 | 3.95; 7.7 | 3.94; 8.3 |
| 3f2bd40 | with capsules | 3.92; 8.5 | |
| with capsules | 3f2bd40, which skips capsules | 58; 121 | |

With the fountain's revisions and the later fixes, seeds 1 to 3 give a real mean of 3.18 s and a C99 of 5.68, against 3.16 and 5.88 simulated.
