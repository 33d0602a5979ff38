# Simulating the whole fleet's day

This follows [a-busy-yard-on-many-threads.md](a-busy-yard-on-many-threads.md).

## The problem

`day-real --scale 60 --hours 24` must take 90 minutes on 32 cores. For each simulated second that allows 2 s of work, and 0.0625 s on the longest
chain of parties that wait for each other. A slice took 3.3 s and 0.22 s, start included.

I timed each kind of call and each party, with a patch that was not kept. In a slice of 9,360 devices, lone devices were 27% of the work. One
yard with a `silencer` was 44%, and all of the chain. The profile by function was flat: nothing had over 7%.

## What was done

The gains are measured processor times, from single runs without link-time optimisation on a machine whose load was 40 to 125. A difference of
a fifth means little there. Those for each frame are from 46 yards of 15 devices, with each pairing of a liar and a flood.

| Change | Gain by itself | Record |
|---|---|---|
| Count unheard beacons | A device is asked for 1.1 frames a second, where it was asked for 7.7. Each takes 1.3 to 1.6 µs | As with another seed |
| End a frame at its first head that is forged or must wait | A frame of `forge-stamped` took 2.4 µs, and takes 0.76 | Differs beside forgers |
| Check the rank of overheard symbols by sparse elimination | It was 4 to 6% of the profile, and is 1 to 2%. The mean for an overheard frame did not move, at 4.3 µs | The same bytes |
| Share the verdicts on genuine signatures, and skip padding by words | Timed only with the last row. A `silencer`'s frame took 0.85 µs, and takes 0.77 | The same bytes |
| Hash a symbol once for all its hearers | An overheard frame took 5.3 µs, and takes 4.2 | The same bytes |
| A crew of threads that stay awake, and keep their devices | Not timed by itself | The same bytes, in tests |
| A round takes all frames that arrive within the latency, in any channel | See below | The same bytes |

These are wall times for a slice of 400 s with all 70,200 devices, on 32 cores that ran nothing else. Each pair of rows ran in turn, three times.
In the second pair the host took up to 49 s of processor time from a run.

| Build | Seconds | Processor seconds, median |
|---|---|---|
| `f20f2ac`, before | 91.8, 88.3, 90.2 | 1,328 |
| `2659326c`: all but the last row | 42.8, 41.4, 41.7 | 679 |
| With sensors on [batteries](batteries.md), and other changes to the relay | 45.1, 45.4, 45.8 | 651 |
| With the wider rounds too, and the same record | 39.7, 37.5, 35.3 | 694 |
| That build again | 37.0, 33.2, 33.1 | 670 |
| `bdbce71e`: with capsules on radios, and cheaper shards | 35.1, 31.5, 31.9 | 634 |

### Beacons

The trial before this skipped straight to the last three beacons before a contact. The node then always drew a new nonce just before it, and never
changed it during a pass, which makes a pair look like three. So each beacon that is made now stands for an eighth of those that are left.
That costs about 45 between two contacts, and needs to know nothing of the node but its mean gap.

A skip that leaves the node exactly as the beacons would have was not built. It would have to repeat every random draw of the radio's driver.

### Heads

A head that has failed a later step than its signature does not end its frame. A holder would otherwise put a release that the device must refuse
for ever, such as a 65th class, in front of one that it needs.

The forger used to repeat its head seven times in a frame, and so had seven entries in the draw for each of a genuine head's. That is now
useless, so it sends one head in a short frame. With a `ratio` it sends as many frames as before, and within an `airtime` more.

### Threads

Handing a frame to rayon's sleeping threads had cost a fifth of the processor time in the kernel. A crew spins, yields when it has waited a little, and
lasts for one window of one party. Its leader takes any job that no helper has begun, so a loaded machine loses little.

I expected the hottest yard to be the chain after that. With all 70,200 devices it was the issuer's party: 13.3 s of a chain of 17.8 s, for 120 simulated
seconds with no helpers. Trucks that pass wired roadside units tie their yards to it, and a round held only the hearers of one frame. Cutting
that party into cells, as an earlier simulator did, needs a second kind of party. Widening the round needed one walk of the agenda.

### Shards

Capsules on radios make flooders forge shards there too. Writing those whole, and hashing each once, took four such
yards from 27.3 to 25.2 s, with the same record. A flooder also turns back to plain frames after a lull. Otherwise one shard would halve its attack on them for good.

## Not done

- **Fewer symbols for liars.** Eight trucks beside `greedy` still send 245 kB/s, and 87 beside `impersonate`. [Batteries](batteries.md) took out the sensors'
  part. Two throttles on worn payloads had failed before: one gained 2%, and the other took `pestered-gate` from 60 to 428 s. Any throttle also lowers
  the floor that an honest asker of the same payload is promised.
- **Thinning the floods** saves about a third, but weakens the model.
- **A profile-guided build for the native processor** took a hot yard from 71 to 50 s in a trial. It is no part of `cargo build`.
- What is left is flat. A hostile frame takes 0.15 to 1 µs to make and refuse, and there are 1.6 million in each simulated second.

## Longer runs that did not finish

A profile-guided build for the native processor (`-Ctarget-cpu=native -Cprofile-use`), trained on a slice of another seed, took 48.9 and 48.1 processor seconds
for 400 s of 9,360 devices. The plain release build beside it took 67.6 and 63.6. The records were the same.

I guessed from that slice that six hours would fit in 45 minutes. But a slice has no large bundle in flight. With one, the whole fleet ran only 3 to 5 times as fast as
real time on a shared machine, and used 12 of 22 threads when they were free. A run of `--hours 24` reached 1 h 35 min in 14 minutes, and one of `--hours 4` about as far in 19. I ended both for other work.
A run that was ended left no record.

## Ending on time

`--stop-after` now ends a run at a multiple of 60 windows. A lone device used to run on to its next stay, which may be hours ahead, so there was no moment that all devices
had just reached. It now stops at each such multiple. An hour of `day-real` has the same record as before, and took 61.5 s against 63.3, once each on a loaded machine.
Cutting the finished record afterwards would have left it without true final statuses. Guessing `--hours` had twice left no result.

## The longest run

[Scale](../docs/scale.md#a-day-in-the-simulator) has its figures. The relay was that of "End the verdict of being chopped while long frames arrive", with the fixes to beams and to `--max-age`.
The wait for slices on radios under 800 kbit/s changed afterwards, and so did the bound on memory while solves lag. The day has no such radio. Six hours of 1,170 devices on seed 2 give the same
scores, and the same totals for each sensor, with both builds.

| After minutes | 10 | 22 | 34 | 50 | 57 | 72 | 81 |
|---|---|---|---|---|---|---|---|
| Hours simulated | 0:57 | 1:20 | 1:49 | 3:26 | 4:12 | 5:46 | 7:40 |

While the 8 MB and the 2 MB were both spreading, it ran at two to three times real time. Seven threads were busy then and the rest idle, so one party was the chain. It was
probably the issuer's, as in the slices. More cores cannot help that; cutting the party into cells at its wires could. With nothing in flight it ran at about 12 times real time, and the day needs 16.

The machine's load was 80 to 400. For the first 23 minutes the run waited for a core three times as long as it ran, since `nice` counts only within a session where the kernel
groups processes by session. Raising its group's priority took it from 4.7 cores to 8, and its pace only from 2 to 2.5.
