# One governor for the airtime of a shared link

## The problem

The relay of `007dd0e` met its cases and failed just outside them. Each defence was a timer that one kind of hint could
move, so nothing bounded the sum. A liar with 1% of the air kept a yard sending for ever, and a neighbour that was hidden
from the yard never got a turn. With the new cases, `thin-door`, `yard-edge` and `sleepy-sensors` never finished, nor did
the ordinary release of `rush-hour`. Two stronger liars then gave "never" on `muzzle-8mb` and 20 s on `distracted`.

The simulator had also been too kind: its radio told the node when a frame had left. With a true socket queue, `duty` went
from 7.1 to 11 s and `queued-blind` never finished. See [measuring-the-radio.md](measuring-the-radio.md).

## The design

Hints say what to send and who goes first. How much is decided only from what cannot be forged without using the air:
airtime heard, the device's own waits, and symbols that are genuine and new. [The threat model](../docs/threat-model.md#a-liar-on-a-radio) states the bounds.
The bounds on chatter have [their own entry](chatter.md).

## What each part gains

Each part was switched off in `b21d139`, which has a switch for each (`X_CEILING=0` and so on). The figures are C99 in
simulated seconds: the median and the worst of seeds 1 to 3, with each case cut short once its releases should have arrived.

| Part | Case | With | Without |
|---|---|---|---|
| Ceiling | `thin-door` | 0.37, 1.3 | 167, never |
| | `yard-edge` | 1.7, 1.9 | never |
| | `busy-gate`, the 4 MB | 32, 40 | **24, 28** |
| Floor | `pestered-gate` | 0.23, 0.26 | 1.3, 17 |
| Wear: a payload that has gone round three times loses its burst | `yard-edge` | 1.7, 1.9 | never |
| | `thin-door`, ordinary | 4.3, 4.5 | 64, 67 |
| Help counts only in blocks that are not far ahead | `muzzle-8mb` | 126, 127 | never |
| A sender that an asker names first goes on | `convoy`, T99 | 18.5, 18.9 | never |
| A device that waits for an answer holds its own streams back | `thin-door`, ordinary | 4.3, 4.5 | 21, 21 |
| A holder in a busy yard shows what it has | `yard-edge` | 1.7, 1.9 | 4.8, never |
| | `crowd-real` | 5.0, 5.1 | **4.7, 4.8** |
| No suppression on a quiet link | `convoy`, T99 | 18.5, 18.9 | 48, 49 |

Three parts gained nothing that these cases show: overdue probes, deferring to a better stream, and leaving the air to symbols
that are arriving. The first stays because the property tests find a "never" without it, when the asker cannot hear the liar.
The other two are the first candidates for removal.

## Options that lost

- **A leaky bucket in each device for the ceiling.** Every device kept its share, and the yard was never silent, since the pauses
  did not coincide. Windows that the first symbol opens for all who hear it do coincide.
- **Holes of equal length.** Two hidden senders stayed in step and always collided. Each hole is now drawn.
- **A sender stops when any request prefers a lower label** (`X_YIELDS=2`). `platoon` went from 15.1 to 14.1 s, but a liar
  need only name label 0: `muzzle-1mb` went from 12 to 40 s, and `muzzle-8mb` from 89 to 214.
- **Giving way to such requests for 16 rounds, not 4** (`X_CTSMAX=16`). `big-yard` went from 20.6 to 18.6 s, and `muzzle-8mb`
  from 89 to 201. Those two are the designs tried for `platoon` and `big-yard`. Both show the same thing: what settles hidden
  senders is a hint, and a holder that obeys it can be muzzled.
- **A sender gives up a label that it hears from another.** Two honest holders draw the same label once in 48 times. But a
  repeater sends the holder's own label back, and `muzzle-1mb` went from 11 to 44 s. Not committed.
- **Help puts off a volunteer's deadline in proportion.** No gain in `crowd-real`; `muzzle-1mb` went from 6.5 to 10 s. Not committed.
- **A clock that runs only while the link is idle**, and a backoff from the device's own waits. They gained nothing on 128
  surveyed fleets once the ceiling was there, and the second took `yard-edge` from 2 to 4–6 s. The clock is in `007dd0e`.

The figures in this list that compare two settings are geometric means over 48 or 120 random mixtures of a dozen switches. One run
of a case varies by 30%, so three seeds of one switch at a time had mostly shown noise. I should have screened that way from the start.

## Faults that only traces, properties or bred liars found

- A holder went on owing blocks that another had long since sent, and spent its floor on them. `muzzle-8mb`: 126 to 52 s.
- A truck forwarded its own part of a bundle, and so took the air from the rest. The worst seed of `pestered-gate`: 124 to 50 s.
- What is only carried ran at the ceiling and left no burst for the next payload. The 60 KB of `sensor-yard`: 33 to 26 s. I had first
  lengthened the burst, which changed nothing.
- Four honest trucks in a row wore out an urgent 50 KB. Half of the seeds of `churn`: 2 to 4.6 s, and now at most 1.2.
- Floors added up. A liar that asked for three payloads in turn got 87% of the air, as did one that chose three holders at once.
- The debt of chatter had no bound, so 10% of the air silenced a holder for good.
- A flood redrew the guaranteed turn before the device was polled. Only the daemon's order, receiving before sending, showed it.

## Wrong guesses

- That it would be smaller. One mechanism was to replace many timers, but the timers still choose who speaks, and the governor
  came on top. `node/link/` grew.
- That sending the newest statement first is always right. It starved old ones; they now go in the order in which they fell due.
- That an overheard request for another sender can be obeyed for as long as it is repeated. A liar repeats it.
- That "quiet" can be heard. A crowd that arrives at once sounds quiet, since all its frames collide.

## Against `007dd0e`

These are seeds 1 to 3. The new figures are in [the manual](../docs/performance.md#the-customers-cases), with every other case.
Runs of `007dd0e` were cut short, so its "never" means not within some minutes.

| Case | `007dd0e` | Now |
|---|---|---|
| `thin-door`, `yard-edge`, `sleepy-sensors` | never | 0.3 to 1.2; 1.5 to 2.5; 21 to 27 |
| `rush-hour`, ordinary | never | about 185 |
| `pestered-gate`, and its ordinary release | 1.2 to 2.1; never | 0.2 to 0.4; 50 to 59 |
| `muzzle-8mb`, `distracted` (seed 1) | never; 13 to 20 | 48; 1.7 |
| `queued-blind`, `duty`, with a true socket queue | never; 11 to 12 | 0.6 to 1.0; 7.9 to 8.4 |
| `pass-lossy` | 22 to 24 | 7.9 to 9.5 |
| `pass-patch`, `pass-50kb` | 0.43 to 0.54; 0.51 to 0.55 | 0.32 to 0.34; 0.42 |
| `muzzle-1mb` | 9.7 to 10.8 | 6.5 to 7.0 |
| `big-yard`, `platoon` | 16 to 38; 10.5 to 13.8 | 21 to 27; 9.1 to 14.9 |
| **Worse:** `day`, seeds 2 and 3, where [the beam](beam-shares.md) changed too | 3.8, 5.4 | 4.4, 5.7 |
| **Worse:** `crowd-real` | 4.4 to 4.6 | 4.9 to 5.0, and 10.6 on seed 4 |
| **Worse:** `sensor-yard`, and its ordinary release | 1.5 to 1.7; 22 to 23 | 1.3 to 2.3; 24 to 27 |
| **Worse:** `convoy`, T99 | 15 to 17 | 16 to 32 |
| **Worse:** `hidden-pair` | 4.2 to 4.5 | 4.3, and 6.6 on seed 1 |
| **Worse:** `busy-gate`, ordinary | 28 to 31 | 29 to 36 |
| Surveyed two-way fleets that are near their limit | 58% of 128 | 63% of 784 |
| Lines in `node/link/`, without the beam and tests | 4,123 | about 5,470 |

## Constants that stand in for a principle

Each of these came from one case, and was then run on the others.

| Constant | Came from | What it stands in for |
|---|---|---|
| `LEAST_WORN_US` | `churn` | Wear should count only what the same askers have been sent again. Askers have no identity, so a holder cannot tell |
| `LISTENED_ROUNDS` | `crowd-real` | A link should count as quiet only on evidence, and an arriving device has none. The load's estimate should start high |
| `DEFIED_TURN_US` | One explored fleet at 7.8 kbit/s | A device's guaranteed turn should follow from the ten minutes of promise 4 and the steps that a fetch takes |

## What is still open

- In the `edge` and `door` arenas, a liar that asks for a large payload [keeps a patch from a hidden truck](bugs/greedy-liar-spoils-a-pass.md)
  for a whole pass of 10 s.
- A worn payload [has a small share](bugs/worn-payload-crawls.md) while each fresh one wears out.
- Under half of the surveyed fleets of sensors are near their limit.
