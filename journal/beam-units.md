# A beam ranks whole units

This replaces the claims of [beam-revocations-first.md](beam-revocations-first.md). The shares that follow the minimum ones are still those of
[beam-priorities.md](beam-priorities.md). Figures are simulated seconds.

## The problem

The schedule ranked each payload by itself. But a checkpoint is of no use without the steps after it, and a step is of no use to a truck that lacks
the one before. So each rank was a guess about the other payloads, and six rules made exceptions to those guesses: whether a release was "mostly" its
revocation, whether another class had one, which payload of an old bundle went first, and so on. Seven open bugs were the cases that those rules got wrong.

## The design

A *unit* is all that one group of listeners lacks. A release has a ladder of them: its last step, the last half hour, the last few changes, the log as
far as each segment, and the whole bundle. A unit is admitted whole or not at all, by rank and then shortest first. A long unit thus never holds up a short
one, whichever class it is in, and it need not matter whether a guess is right. A wrong guess costs only the airtime that shorter units had left.

| Open bug | What ended it |
|---|---|
| A routine bundle gained no rank from the urgent patch after it | The two are one unit |
| A small revocation lent its rank to the routine steps before it | The last step is a unit by itself. The node now notes its length, which it knew only up to 4 KB |
| An old revocation had a third of the beam beside one that was too long | A unit that cannot arrive gets no minimum share, and only keeps routine data out |
| A rollback past an unknown bundle, and an old bundle that was made urgent, lost their rank beside another revocation | They rank behind every revocation's own unit, so the exception could go |
| A busy fountain left the steps before a revocation only their minimum share | Its haste now leaves such a revocation two thirds. The changes that it carries no longer get the boost for small ones too |
| A newcomer who had to start again missed the ten minutes | [Its unit counts twice](bugs/beam-newcomer-starts-again.md) |

## What was not as simple

- **Revocations' own units need two passes.** If each got its whole margin in turn, two of 80 KB would not both arrive. So all get what brings them
  without loss, and then all get their margins. The other ranks take one pass, since a ladder's short rungs must have their margins before its long ones have anything.
- **A unit that few need must leave the others something.** The 190 KB list of `day-real` is under half an hour old at some revocations, and an earlier
  trial that claimed it took their C99 from 4 s to 37. Such a unit is now refused if it would leave the revocation under a fifth of the beam. So at 4 kbit/s a routine
  bundle of up to about 150 KB arrives with the patch after it, and slows that patch up to four times for those who have the bundle.
- **The roles of shortcuts stay.** Tests pin each of them, and units did not make them needless.

The plain lane's turn beside a new capsule is gone. It served only listeners of 3f2bd40. Its test asked for a revocation in 15 s without shards, and
now asks for ten minutes at 20% loss.

## By itself

The second column also has the shorter studies of [streams.md](streams.md). Cells are C99 on seed 1, and after a semicolon the worst routine release's.

| Case | Before | With units |
|---|---|---|
| `sat-patch` | 11.0 | 10.3 |
| `sat-feed` | 83.7 | 83.8 |
| `sat-late`, seeds 1 to 3 | 13.2, 13.5, 15.6; 86 | 14.8, 13.5, 15.3; 81 |
| `sat-staged` | 25.3; 227 | 25.3; 213 |
| `sat-new`, `sat-new-small`, `sat-newcomers`, `fast-beam` | 160, 200, 176, 0.89 | the same |

So it gains no speed, as a trial with one list had shown. The aim of halving the beam's constants was missed: 96 became 92. Most of them
cut frames, or belong to the fountain and to shortcuts.

## A regression that one seed hid

The table has only seed 1 of `sat-feed`. Seeds 2 and 3 had gone from 87 and 83 s to 98 and 97, and later to over 110. That case undoes a mistaken version, and the whole bundle of 145 KB then took
two thirds of the beam for an hour, for the sake of trucks that had begun with the mistake. The old limit on revocations of over ten minutes had prevented that by accident. Such a unit now slows a step that
many lack only for the step's first ten minutes, which gave 81, 78 and 82.

Cutting every long stream for four times the typical need, as only those with a checkpoint had been, then gave 60, 71 and 76. The median did not suffer.

## `sat-late` stays far above 10 s

Its target was 10. On eight fresh seeds it has a mean of 16.4, where it had 15.2, and single seeds range from 13 to 18 in both. The revocation shares one stream with a checkpoint of 100 KB, whose newcomers need three quarters of the beam. A cycle then takes 6 s, and a truck needs both its statement and its anchor.
The slowest 1% lose one of them twice. Shorter cycles would cost the newcomers their ten minutes, and no shard can [ride](riders.md) on a stream that has the revocation in it.

So I tried keeping checkpoints of over 64 KB out of the stream, where they could carry riders. These are seeds 1 to 3 of a trial that was not committed:

| | C99 | Worst routine release |
|---|---|---|
| As it is | 15.2, 13.5, 16.2 | 73 |
| The checkpoint apart | 18.2, 15.4, 15.1 | 197 |
| That, and always a shortcut | 50, 51, 50 | 203 |

Apart, one capsule holds all five routine steps too, and trucks wait for those. With a shortcut they leave without them, and lack them at the next revocation.

Later I varied how many symbols come between one statement and the next.

| Symbols between | `sat-late` | `sat-newcomers` | Seeds |
|---|---|---|---|
| Five, as it was | 15.4 | 175 | 9201 to 9208 |
| Four | 14.0 | 183 | 9201 to 9208 |
| About three | 13.6 | 193 | 1 to 3 |
| Two | 10.1 | 216 | 1 to 3 |

So the target is within reach, at the newcomers' expense. With two, by arithmetic, the 95 KB of `sat-late` would take a newcomer 617 s at 20% loss, which breaks the promise. Four is the least that minimum shares allow for.
A lane now has four only if five would take over 4 s, which leaves `sat-newcomers` as it was. On seeds 9101 to 9108 `sat-late` then has a mean of 13.1 s, where it had 16.4.

## `sat-classes` got worse on fresh seeds

Seeds 1 to 3 went from 84, 72 and 88 s to 58, 68 and 78, with the shorter steps. But the fresh seeds 9101 to 9103 went from 61, 95 and 84 to 110, 135 and 93.
[The causes and the cure](beam-capsules.md#sat-classes-was-slower-than-in-020) have an entry of their own.
