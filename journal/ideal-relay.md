# A limit for any scenario, and fleets to hold against it

The limit on a beam has been replaced: see [beam-shares.md](beam-shares.md).

## The problem

Each benchmark had a limit worked out by hand, and the relay had been tuned to those benchmarks. To find where it is bad
elsewhere needs many fleets that nobody tuned to, and a limit for each.

## The limit

| Option | For | Against |
|---|---|---|
| Compressed bundle over link rate, for each device | Exists already, as `link_limited` | A thousand times too lax for a patch |
| For each device, the least contact given who held what in the real run | A true lower bound | It moves with the relay under test: one that leaves devices behind raises its own limit |
| Each release alone, through the whole scenario | Parallel and simple | A dozen classes on a slow radio would each get all of it, so it would demand the impossible |
| **All releases together, as a fluid model** | Depends on the scenario alone, and is scored by the same code as a real run | Not a strict bound; see below |

Only the last was built (b621c22). Its check was the limits that the benchmarks' author had worked out by hand, which I did not
look at while choosing constants:

| Case | By hand | Model |
|---|---|---|
| `yard` | 3.5 | 3.51 |
| `pass-8mb` | 27.8 | 27.9 |
| `stranded` | 0.3 | 0.32 |
| `duty` | 5.8 | 5.83 |
| `sensor-yard` | 0.2; 12.4 | 0.14; 12.5 |
| `rush-hour`, the 2.5 MB | 100 | 102 |
| `muzzle-1mb` | 7 | 6.99 |
| `platoon` | about 8 | 3.70 |

`platoon` differs because the model has no collisions and no half duplex, so it is harsh wherever holders are hidden from each other.
It is also harsh on tiny patches, since it uses the mean loss, which is what the survey's slack is for. It is lax in a convoy,
where it does not forward while receiving. Each of those cases took under 2 s to score.

## The survey

A seed draws one of five places, then a workload, then trouble. The first relay had 15 of its first 24 two-way fleets within the
ratio, and 1 of 6 beams. The new relay, when it first landed, had 81 of 120: roads 22 of 30, convoys 22, yards 27 and sensors 10.
The traces of the worst showed:

- On slow radios, most of the air went to statements that devices had just learned from that same link.
- Each volunteer sent one symbol whose proof ended at a node that the asker had lost, so five symbols counted for nothing.
- A neighbour that was hidden from the holder streamed an ordinary payload straight through an urgent request.
- Losses come in runs of frames, so at one try in 0.25 s a run of twelve costs 3 s.

The generator was wrong once. It let a liar send without a pause on a radio with carrier sense, where the holder could not hear it.
That destroys every frame for as long as it stays, whatever the relay does, and it gave ratios of 26 to 177. Where some neighbours
cannot hear it, such a liar now has a ratio of 10 in place of airtime (dc10265).

## The two-device check

Copying a device needs a copy of its node, disk and running jobs. But the simulator repeats itself exactly, so the explorer runs the
story again up to the moment, and then pairs everyone off. At first it found nothing in 800 seeds, though the first relay was known to
strand devices: at a random moment most pairs are alike, and the bundles were too small to have several segments. With three
moments a seed, each in or at the end of a meeting, and larger steps, it failed that relay on 1 seed of 240. The giver had an urgent
version active, but knew of later ones.

## Making the limit fair

The limit compared a 99th percentile with the mean loss, which was harsh, and gave a liar equal turns whatever its `airtime`, which
was kind. Now each device draws its own runs of loss for each transfer of up to 512 frames, with the simulator's own chain, and a liar
takes the lesser of its airtime and an equal turn. The chain must start in its steady state. Started after a good frame, it hides
the run that a frame may meet at the start: with half of all frames lost in runs of eight, ten frames need 23 tries and not 20.

Liars used to leave after 60 s, too soon to test promise 4, because a channel that they fill is slow to simulate. They now stay, each
with 1% to 25% of the air or with a ratio. That is affordable because a run stops once every device has all its bundles. One that
could be hidden from a holder gets 1%, in place of the ratio of 10, so that it takes real air and does not jam.

The survey also judges each ordinary release, at three times its limit. On seeds 80000 to 80059, before the governor and with the
old limit, that left 39 of 60 fleets near; 48 were near by their urgent releases alone.

## Charging for codecs

The simulator charged a patch by its bundle's length, so one inside xz cost 0.4 ms where it takes 200.

| Option | |
|---|---|
| Charge the time that a job really took | The record would depend on the machine and on the memo. Not built |
| Work the cost out from a patch's first bytes | The content's length is not in them, and the lab would repeat the patch format. Not built |
| **Count work where each codec does it, and keep the count with a memoised result** | Six kinds of work, counted only with the `lab` feature |

| The CISA list, ms | Charged before | Now | Real, on an idle core |
|---|---|---|---|
| Patch | 3.5 | 11 | 11 |
| Whole | 3.5 | 76 | 74 |
| Patch inside gzip | 0.5 | 53 | 55 |
| Patch inside xz | 0.4 | 203 | 193 |

The rates were fitted to those rows. The level of deflate is not counted, so `gzip -1` is charged about twice its time and `gzip -9`
about two thirds. My first fit, on a busy machine, was a third too high. The ideal relay pays the same charges.
