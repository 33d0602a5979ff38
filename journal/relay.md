# Rebuilding the two-way relay

The [governor](governor.md) has since replaced this design's holds, its idle clock and its measure of contention.

## The problem

The relay of `5574b7b` was within 20% of the limit on the cases that it was tuned to, and broke promise 4 just outside
them. Once the lab modelled real radios ([real-radios.md](real-radios.md)), ten cases never finished or took ten to
twenty times their target. Its senders elected themselves, and poor delivery made more of them send. Any offer could
put a timer off for ever.

All figures are truck C99 in simulated seconds, on seed 1 of `bench/cases.py` unless a range is given. "Never" means
that over 1% of trucks had nothing when the run ended.

| Case | `5574b7b` | Rebuilt | Target |
|---|---|---|---|
| `stranded` | never | 0.71 | 1.0 |
| `sensor-yard` | 41 | 1.18 | 2.0 |
| `convoy`, T99 | 158 | 17 | 35 |
| `hidden-pair` | never | 4.24 | 6 |
| `platoon` | 233 | **13.1** | 11 |
| `big-yard` | never | **28.3** | 15 |
| `crowd-real` | 69 | 4.58 | 5.5 |
| `queued` | never | 0.33 | 1.0 |
| `duty` | 9.1 | 7.1 | 10 |
| `muzzle` | never | 0.74 | 1.5 |
| `muzzle-1mb` | never | 9.7 | 11 |
| `yard` | 4.07 | 4.00 | 4.3 |
| `pass-patch` | 0.41 | 0.48 | 0.5 |
| `dependent` | 3.06 | 4.4 | 5.0 |
| `saturation` | 3.62 | 4.3 | 4.5 |

The last two got worse. We did not trace why; an attacker's genuine symbols used to help there.
The first working version (`7ea1e3d`) has no real radio in its lab, so it can be compared only on the old cases, where it
gave 4.11 on `yard`, 5.44 on `crowd`, 0.63 on `pass-patch` and 3.19 on `dependent`.

## Each principle by itself

Commit `562b8c1` has a switch for each, and the next commit removes them. These runs stop 6 to 60 s after the
release, so "never" here means "not by then". Changes under about 30% on `platoon` are noise: its seeds range from 9.4
to 14.3 whatever is switched.

| Without | `hidden-pair` | `platoon` | `duty` | `queued` | `convoy` T99 | `muzzle` | `yard` | `crowd-real` |
|---|---|---|---|---|---|---|---|---|
| nothing | 4.24 | 13.1 | 7.13 | 0.33 | 16.9 | 0.74 | 4.00 | 4.58 |
| floors (plain Trickle) | 4.28 | 9.5 | 9.05 | 0.29 | 19.2 | 0.79 | 4.00 | 4.58 |
| receivers' choice (senders elect themselves) | never | never | 6.86 | 0.34 | 15.0 | 0.74 | 4.03 | never |
| priorities in the queue | 4.28 | 13.9 | 7.13 | 0.36 | 21.5 | 0.74 | 3.88 | 4.33 |
| measuring (contention and the idle clock) | 4.25 | 9.4 | 9.41 | never | 18.3 | 0.74 | 3.99 | 4.39 |
| forwarding while receiving | 5.33 | 13.1 | 7.17 | 0.34 | never | 0.74 | 3.93 | 4.33 |

"A holder can always serve" has no switch. It came with the [patch log](patch-log.md), and `stranded` is its measure.

- **Receivers that choose** beat senders that elect themselves wherever senders are hidden or many, and cost 4 to 12%
  where they are not. That was the main choice, and it is not close.
- **Floors showed no gain here**, to our surprise. The switch leaves the regular advert's own deadline in place, and that
  advert carries the requests, so `muzzle` is saved by that one floor. The others are kept for their guarantee, which
  the property test in `trickle.rs` and the tests in `liars.rs` state. On five seeds of `big-yard`, plain Trickle did
  better: 13.4 to 16.8, against 9.8 to 38. A forced volunteer is one more hidden sender.
- **Priorities showed no gain either**. A small patch needs only a few turns, whatever its weight. The cases that
  should show it, `sensor-yard` and `rush-hour`, were too slow to run for each switch.

## What failed on the way

These were tried in the working tree, and only their numbers are kept.

| Design | Result | Lesson |
|---|---|---|
| Credit in bytes for each sender; partial holders forward anywhere | `crowd` 6.0, `platoon` 39, `crowd-real` and `big-yard` never | Bytes that wait in a queue outlive the asker's choice. Leases are in time, and only a line forwards |
| Timers on the real clock | crowds collapsed | A reply in a radio's queue cannot be suppressed, so a backlog drew more replies. Timers count idle air |
| A self-clocked window alone | `platoon` 14, `big-yard` never | A hidden sender serves its own askers well, and never learns of the harm |
| Askers name only senders that they hear cleanly | 27 to 50, or never | The jammed asker hears nobody cleanly |
| Keeping quiet on any request that chooses another | `big-yard` 15 to 33 | It stops volunteers, but not those already sending |
| The higher label always stops | `big-yard` 10 to 15, `platoon` 9.5 | The best, but see below |
| A gap that doubles on any late poll | `duty` never | A duty cycle looks like contention. Only a wait above the least ever seen counts, as in LEDBAT |
| Signature checks by lottery under a flood of heads | `muzzle` never | The genuine head is repeated by many and a forgery by one, so the most repeated goes first |
| Probes of eight frames | slower in crowds | Two are enough to be chosen |

## The trade that leaves two targets missed

A holder cannot tell an honest asker, whose sender is hidden from it, from a liar who makes one up. If it always yields,
`platoon` and `big-yard` meet their targets or come close, and one liar doubles the time of any transfer. So silence must be
earned: three times the airtime of the genuine symbols that the holder has heard from others. A holder that hears no
other earns none, and goes on jamming. Over five seeds `platoon` takes 10.3 to 13.8 against 11, and `big-yard` 9.8 to 38
against 15. We chose the bound on liars, since the main job is a hostile day.

The next thing to try is a request that carries one verified symbol's proof, so that an asker can show a hidden holder
that its other sender is real.

## Not solved: `rush-hour`

The revocation takes 0.6 to 0.9 s, against 5.9 before. The 2.5 MB then stops: under half of the trucks have it after 200 s.
The gate sends 49 frames a second until the revocation comes. From then on all 300 trucks hold three small payloads, the
greedy liars ask for them and choose every label, and the gate gets next to no turns. A sender stops when lower labels fill
a third of the link with *its* payload, and with three payloads and junk on the air, probably none does.

- Partial holders made it worse, by all forwarding the same first leaf to a liar's empty map. Keeping them quiet for 32 s
  after a whole holder was heard cut those frames from about 70 a second to 2. The whole holders took the freed air, and the
  result did not change, so it was dropped.
- Resting a worn stream in proportion to the size of the crowd should work, but a liar can inflate that size, and would
  then slow a lone holder's urgent patch to a frame in 36 s. It was not built.

The next thing to try is to count verified senders for the whole link, not for each payload.

## Wrong guesses

- We expected less code and half the constants. Without tests and the beam, `node/link/` grew from 2,600 lines to 3,985, and
  its named constants fell only from 79 to 73, counting limits and units. Choosing senders, forwarding and measuring are all new.
- We thought that a sender's first round could be taken on trust. The search for [the worst liar](worst-liar.md) spaced
  its requests so that every round was the first, and silenced a holder with one repeated symbol.
- Skipping a round also moved its deadline, which let a replayed statement silence a holder. A test caught it.
- A request looked cheap. In `rush-hour`, 300 partial holders each went through all their symbols for every forged
  one, which was 80% of the simulator's time and would have been most of a truck's.
- One count of fruitless requests served for all payloads, so a flow of maps hid that an urgent request named a sender
  that had gone (`churn`, seed 3: 4.44, and 0.65 with a count for each transfer).
- A gate that made room for a payload kept quiet for 28 s after its wire had brought it (`sensor-yard`, seed 1: 48.9 for
  the 60 KB, and 22.3 once the silence ends with the need). Both showed on one seed in three, so three seeds are few.
