# A revocation at a yard's edge

Figures are measured, in simulated seconds. Commit `2e96cf15`, "Try capsules, salvos and shorter deadlines on a radio", has each design behind an environment variable.

## The problem

On the two seeds that had been traced, the beam served nine in ten of `day-real`'s slowest trucks. I expected the same of the worst seeds, and was wrong.

| `day-real --hours 3`, before | Seed 3 | 4 | 6 | 7 |
|---|---|---|---|---|
| Trucks' C99 | 3.64 | 4.08 | 5.89 | 4.70 |
| Of the slowest eight, those served by radio | 1 | 3 | 8 | 5 |
| Of about 1,830 activations by radio, those over 2.5 s | 7 | 15 | 25 | 28 |

Over 60 of those 75 met a holder that was parked in a yard, mostly beside a `greedy` or an `impersonate` liar. The truck hears that holder well, but its own
frames collide with the yard's. It had to be heard twice: once for the statement, and once for the symbols.

## The options

`bench/yard_day.py --seeds 1 2 3 4 5 6` has 48 such trucks for each liar. Each cell is their mean, and how many took over 2.5 s.

| Design | No liar | `greedy` | `impersonate` | `echo` | `rush-hour`'s bulk, seed 1 |
|---|---|---|---|---|---|
| Before | 0.68, 1 | 0.84, 3 | 1.87, 8 | 2.68, 15 | 210 |
| A [capsule](capsules.md) with each urgent answer, and with each advert for passers-by | 0.55, 0 | 0.59, 0 | 1.21, 6 | 0.97, 3 | 216 |
| And an answer's deadline stops at four times the first | 0.55, 0 | 0.59, 0 | 0.71, 0 | 1.03, 1 | 338 |
| **Or it stops at half a beacon for each neighbour** | | | 0.88, 2 | | 164, with the later changes |
| That, and an advert's deadline stops at four times the first | | | 0.89, 1 | | 179 |

A deadline that ignores the group loses in a crowd, as one of 250 ms had before (d873b300, 324 s). Liars never stop asking, so all 300 holders answer at their deadlines.
The shorter deadline for adverts showed no clear gain, and was left out. A ration for newly heard neighbours was not built, since `echo` has a new nonce in each frame.

On `yard-edge`, the median went from 0.56 to 0.40 with capsules in answers alone, to 0.36 with those in adverts alone, and to 0.31 with both. Its C99, which is the slowest
of 50 trucks, stayed near 2 until the changes below and the new deadline. They took its mean over seeds 1 to 10 to 1.5.

Two days were cut down to their first 3,100 and 4,300 s and their worst yard. With capsules alone, the trucks that took over 2.5 s at that yard went from 15 to 1 on seed 7, and
from 7 to 3 on seed 6.
On the whole days, at about commit `58b7363c`, the 75 became 22. The mean C99 of seeds 1 to 8 went from 4.33 to 3.99, although seeds 1, 2, 3 and 5 were dealt worse.
[The beam](beam-priorities.md#what-the-floors-leave) alone gives 3.9, so the radio has little more to give.

## What the capsule broke

- **It made answers rarer beside a flood.** A device's share was charged for a frame four times as long, and `muzzle`'s worst of 18 seeds went from about 1.4 to 2.45. The share now pays
  only for the rest of the frame. With that and the new deadline, the worst is 0.73, and the mean fell from 0.9 to 0.39.
- **Flooders copy what they hear.** Each truck of a yard solved each false shard, and a yard took three to six times as long to simulate. A shared link now passes over a capsule whose
  header shows no new step, which leaves 1.4 to 2.7 times. Those flooders now spend half or more of their frames on shards, and so fewer on other junk.
- **It passed for an answer,** although earlier programs cannot open it.

## What is left

A truck that is parked in a busy yard where nobody has the revocation can still miss a holder that passes it, since the holder's frames collide. One on seed 6 took 49 s before, and from 8 to 24 s
with the designs above. A liar that keeps chatter above 4% of the air also stops the adverts for passers-by, as it did before.
