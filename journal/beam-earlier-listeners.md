# Sharing a beam between a fountain and earlier listeners

Script: `fountain_starves_earlier_listener`. Tests: `fountain_shares`.

A listener of 3f2bd40 reads only plain lanes. The [fountain](beam-fountain.md) took their floors, and gave what it saved to its own
haste and to checkpoints. So that listener missed the ten minutes even where the beam had room for both.
[`takeover.rs`](../crates/driftcast-core/src/node/link/beam/takeover.rs) has the order that replaced this.

Figures are simulated on one seed at 4 kbit/s, unless they say otherwise. A build that drops the new parts stood for the earlier listener.
Each fleet has 4 trucks that stay tuned in, 12 that listen one minute in four, and 20 that listen one in fifteen. A cell is the percentage of
each group's releases that took over ten minutes.

## What each change gains

| Load, at 20% loss | Design | Earlier listeners | Today's |
|---|---|---|---|
| 30 classes change by 400 bytes at once | A beam of 3f2bd40 | 0 / 3 / 1 | |
| | The fountain takes the floors | 78 / 64 / 53 | 0 / 0 / 0 |
| | **Lanes before haste** | 0 / 1 / 1 | 0 / 0 / 0 |
| 20 change by 750 bytes within an hour | A beam of 3f2bd40 | 0 / 0.4 / 1 | |
| | The fountain takes the floors | 29 / 34 / 30 | 0 / 0 / 0 |
| | **Lanes before haste** | 0 / 0 / 0 | 0 / 0 / 0 |
| 48 new classes of 800 bytes | Lanes alone | 0 / 0 / 0 | 0 / 0 / 0 |
| | Lanes before haste (at 10% loss) | 0 / 21 / 21 | 0 / 0 / 0 |
| | **And half the fountain's floor beside lean lanes** | 0 / 4 / 2 | 0 / 0 / 0 |
| 32 new classes of 2.2 KB | Lanes before haste (at 5% loss, with the rows below) | 100 / 100 / 94 | |
| | **No large fountain while lanes have 65% of their floors** | 0 / 0.5 / 2 | 0 / 0.5 / 2 |
| 24 classes change four times in 320 minutes | A beam of 3f2bd40 | 0 / 2 / 9 | |
| | **Lanes before haste** | 1 / 20 / 27 | 0 / 0 / 0.3 |
| | And half the fountain's floor | 0 / 3 / 6 | 0 / 0 / 3 |
| 32 new classes of 3 KB | **Lanes before haste** | 100 / 97 / 97 | 0 / 0 / 0 |

The last two loads have no room for both, and today's listeners come first. Lanes alone carry the last one in time at 5% loss, so there
an earlier listener is still worse off than on its own release's beam.

In the script, a real daemon of 3f2bd40 now has all 30 changes after about two minutes. The price is speed. In the first load, the median
of today's trucks went from 106 s to 169.

In `sat-classes` the lanes cost the routine releases their margin: the worst took 556, 589 and 600 s on seeds 3, 5 and 6, where the last two had
taken 567. Haste that outlasts a long rush gave 508, 620 and 595. A tenth fewer urgent leaves then gave 525 and 589 on seeds 3 and 5. Revocations
pay for that. They take 104, 76 and 110 s on seeds 1 to 3, where they took 96, 77 and 98, and 110 on seed 5, where they took 71.

## Plain symbols that add up with the fountain's

Commit 2e100089, "Try plain symbols that add up with the fountain's", lays each ending out in rows of its payload's symbol size. A listener
then solves both kinds of symbol in one system, for either codec. I expected a thin fountain to be enough beside almost any lanes.

With a quarter of the beam for the fountain, it took 16 classes of 6 KB from a median of 724 s to 564. But trucks that come and go cannot
check many plain symbols, and rows fill the stripes unevenly. No setting kept both kinds of listener at 96 KB. With rows, `sat-classes` on
seed 3 went from 536 s to 652. It was taken out.

## Other things that lost

- **One statement for each whole need, in lanes far under their floors.** On 64 classes at 10% loss, misses rose from 2 / 22 / 18 to 11 / 34 / 35.
- **Lean lanes first, and the fountain only in what they leave.** On 64 classes, a tenth of today's trucks missed.
- **Other leaves in `sat-classes`.** On seed 3, against 95 and 556 s: four for the table and a tenth fewer urgent ones gave 112 and 502, and
  no lanes at all for fresh changes gave 100 and 546. Each only trades one target for the other.

## Revocations for earlier listeners

Beside a capsule, the plain lane had only its floor. It now gets a turn of about eight frames once the capsule has sent six, so a listener
that is tuned in has a revocation within 15 s with no loss. One that tunes in later gains nothing. With real daemons of 3f2bd40 in
`bench/shaped_beam.py --seeds 1 2 --stay 150`, the median is 65 s and C75 is 90, and the slowest did not finish. More for them would come out of every other truck's wait.

## The survey's slow fleets

`survey --only beam --seed 77000 --count 300` had 50 of 60 fleets near the limit, where 3f2bd40 has 57. Two rules together make it 58, and as many from the fresh seed 412000.

- A shortcut left a routine step a fifth of the beam, even where it saved a revocation's listeners a tenth of their bytes. It now needs
  routine steps of three quarters of those bytes. With no such shortcuts at all, `sat-late` takes 20 s, against 16.
- A capsule took four fifths of a lane that also served newcomers, to save the others under a second. Such a lane now has none.

## Rules that were knocked out

| Rule | Without it | |
|---|---|---|
| A thin fountain sends only each pattern's first round | No slower on two loads of steady changes, and faster on a batch | Deleted |
| The fountain's haste yields step by step; its rounds grow with what it saves | The new order needs neither | Deleted |
| Cycles of at most 3 s in thin lanes | No slower in `sat-late`, `sat-new-small` or three loads of many classes | Deleted |
| The premium for high proofs | No slower in the same, but a newcomer in `beam_newcomers` misses its ten minutes | Kept |
| Twice the share for steps after a revocation | `sat-late`'s routine releases take 116 s, against 103 | Kept |
| A small need's statement every 15 s | They take 114 s | Kept |
| Longer cycles for a stream with its checkpoint | `sat-newcomers` takes 196 s, against 174 | Kept |
| Needs beyond a stay count for less | `sat-late` takes 17.6 s, against 16.3 | Kept |

Four constants went, and the new order has nine, so the schedule is no simpler.

## Where the lanes end

These were measured in the core's rig, at 4 kbit/s in frames of 256 bytes, with a listener that is given no fountain in place of 3f2bd40. Each cell counts
new trucks that lack any class after ten stays of a minute at 20% loss. The beam had no heartbeat.

| Load | Change, by itself | Whose | Before | After |
|---|---|---|---|---|
| 24 classes of 3.5 KB | A large fountain goes out once a lane has under 90% of what its symbols need | Today's | 37 of 60 | 0 of 20 |
| | The same | Earlier | 18 of 30 | 10 of 10 |
| 64 of 500 bytes | Short cycles also in lanes with under half of their minimum share | Earlier | 18 of 20 | 4 of 20 |
| 52 of 800 bytes | A thin fountain beside lanes with 3.1 times their bare airtime | Earlier | 19 of 20 | 4 of 20 |

With 3.1, one of today's trucks in 30 missed at an MTU of 200, so it is 3.3.

I also tried no fountain wherever it alone takes the lanes' 99% for each release. Earlier listeners were then as well off as with lanes alone, but
8 to 32% of today's trucks lacked a class where most of those loads had left none. It was not committed.

An earlier listener that stays tuned in at 5% loss needs these seconds for every class. Each is the median of three, with heartbeats.

| Load | Beside the fountain | Lanes alone |
|---|---|---|
| 64 of 700 bytes | 450 | 360 |
| 32 of 2 KB, which have no fountain | 390 | 390 |
| 32 of 2.125 KB | 870 | 360 |
| 32 of 2.5 KB | 1,350 | 480 |
| 64 of 1.5 KB | 4,350 | 570 |

So it is still worse off in the last three. A beam cannot know the loss, and at 20% lanes alone are near their limit in the first of them, and fail in the others.

## Taking the lanes out again

A fleet now mixes only with 0.2.0, whose listeners read the fountain. So the lanes of the changes that it carries have no minimum shares, and no large fountain is held back for
their sake. What the promised shares leave goes to haste, and then to revocations' own lanes. Three constants and four of the six wishes went.

| Case, and C99 of revocations on seeds 1, 2 and 3 | With the lanes | Without |
|---|---|---|
| `sat-classes` | 96, 89, 94 | 84, 72, 88 |

Both open bugs of the lanes are gone. At 20% loss, no truck of 60 lacks one of 40 classes of 1.4 KB after ten stays of a minute. The other bug concerned only listeners of 3f2bd40.
The tests in `fountain_shares` that dropped the fountain's frames now hear them, and `plain_lanes_bring_every_release_in_the_end_beside_a_full_fountain` was deleted.
A real listener of 0.2.0 had all 44 changes of `fountain_starves_earlier_listener` after 190 frames, of which 172 were the fountain's.

Two things stay:

- **The plain lane's turn beside a capsule.** Without it, `sat-patch` took 10.4, 10.8 and 11.0 s, against 11.0, 11.3 and 12.1, and `sat-feed` was the same. But a test of newcomers
  then failed. On nine more seeds that test was no worse without the turn, so it [passes by chance](bugs/beam-newcomer-starts-again.md). The turn can go once that bug is fixed.
- **`capsules=off`.** A config of 0.2.0 may have it, and it costs three conditions.
