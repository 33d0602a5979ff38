# A limit for any scenario, and fleets to hold against it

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
