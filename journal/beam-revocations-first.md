# Revocations have their shares first

This adds a step before the order of [beam-priorities.md](beam-priorities.md). That order kept a share only for the newest revocation, and let routine news pass it.

What most listeners lack of a revocation now has a *claim* to its minimum share, whatever its size. Claims take up to 95% of the beam for ten minutes,
and two thirds until two hours have passed, since a listener may come late. Those that can arrive in ten minutes go first, smallest first.

## Options

| Option | Outcome |
|---|---|
| Scale all claims down alike | By arithmetic, 85 KB then takes about 690 s at 4 kbit/s beside a revocation that can never arrive in time. |
| Also claim a young checkpoint under an urgent patch, and the checkpoint before any recent gap | Tried. Nearly all listeners have those, and they took the patch's share: the C99 of `day-staged` went from 4.1 s to 37 s. |
| Claim that checkpoint only if it came as a revocation | Tried. A node forgets that release as soon as a patch follows it. |
| **Claim what most listeners lack, and the bundle of a rollback** | Kept. |

The issuer now [marks an urgent checkpoint](bugs/patch-puts-an-urgent-bundle-behind-routine.md), which the third option lacked.

## Ranks

At first all claims of one age were equal. Roots, routine steps, a guessed checkpoint and an oversized revocation then each pushed a real revocation out.
So a claim now says how surely listeners need the bytes: a revocation's own, those on the way to it, and earlier roots. Each rank in turn gets
what brings it without loss and part of its margin. The rest of the margins follow, and last what is late anyway.

## Cost

Routine news waits behind a large revocation. A small revocation beside a large one has little more than its minimum share.
These are simulated C99s in seconds, the worst of seeds 1 to 3, or seed 4 for `day-staged`. The second build also has that day's other fixes. Nothing was tuned.

| Case | c853730 | With claims |
|---|---|---|
| `sat-patch` | 12.0 | 12.1 |
| `sat-feed` | 83.6 | 86.8 |
| `sat-newcomers` | 177 | 176 |
| `sat-new` | 161 | 160 |
| `sat-new-small` | 200 | 200 |
| `sat-late` | 17.5 | 15.6 |
| `sat-classes` | 95.9 | 95.6 |
| `sat-staged` | 25.3 | 25.3 |
| `fast-beam` | 0.81 | 0.89 |
| `day-staged` | 4.10 | 4.36 |

With ranks each of these figures is the same. `day` then has 6.03 on seed 3, and `day-real` 3.70 on seed 4.
