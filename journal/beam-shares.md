# Sharing a beam by the waiting that it saves

The weights and timers have been replaced: see [beam-priorities.md](beam-priorities.md).

This replaces the shares of [beam-cycles.md](beam-cycles.md), and the beam's limit in [ideal-relay.md](ideal-relay.md).

## The problem

Weights went by class, so a checkpoint inherited its release's urgency. In `fast-beam` the issuer also counts a checkpoint
under 30 minutes old as recent. Nobody lacked it, it took most of 2 Mbit/s, and 5 MB that needs 22 s took 1,610. On a slow beam,
floors had 4% for half an hour after each urgent release, however little the classes needed, which broke promise 4.

## The rule

A payload has a few *needs*, one for each group of listeners: typical, somewhat behind, far behind and new. Each has its own
weight, cap and floor, and the payload gets the most that any of them earns. The square-root rule alone was not enough:

- **It favours large payloads**, which a listener of a minute never finishes. So the gain stops growing at a 30 s stay.
- **It has no scale.** The weight that keeps hopeless payloads under 1% of 4 kbit/s gives a patch all of 2 Mbit/s. So nothing
  comes faster than a listener can notice. The cap is on the need: a cap on the whole stream grows with the log.
- **It promises nothing**, hence floors. Twice the bare airtime and six retries failed 17 of 300 random catalogues, mostly
  where a thin share gave a listener four or five cycles in all. 1.7 times, plus seven times the square root of the number of
  frames, with floors scaled to 95% in place of 90%, still failed 6, for the reason below.

## Thin shares

Seeds 81, 127, 142, 144, 152 and 262 of `tests/beams.rs` failed, at MTUs of 200 to 1,400 and 5 to 20% loss. The floor took each
frame for a separate chance, but a listener misses whole cycles: between two stays, or by losing a statement or an anchor. A class
of 0.7 to 6 KB had 1 to 4% of the beam, and spent it in cycles 80 to 145 s apart, so ten minutes held only one to nine of them.
In seed 127 a class of 12.5 KB had 16, each of ten frames that hung on one anchor.

So a floor now pays for a statement and an anchor every 50 s, which is less than a stay of a minute. A payload with little more
than its floor is cut into two cycles for each of those. Chance is also counted in symbols, where they are longer than the statement.

| Floor | Seeds that fail, of 0 to 300 | An urgent release's frames in 1,000, beside 3 KB at 4 kbit/s |
|---|---|---|
| By frames alone | 6 | Over 850 |
| A statement and an anchor every 40 s, on top of the margin | 0, and 0 of 100 fresh ones | 841, which fails its test |
| **Every 50 s, less what the margin already pays for them** | **0** | **Over 850** |

The parts were not measured apart. A larger `DEVIATIONS` was not run: it would charge large needs most, and they did not fail.
The price is about 1% of a 4 kbit/s beam for each small class, by arithmetic. `sat-feed` takes 80, 79 and 77 s, and the other `sat-` cases and
`fast-beam`'s C99 are as they were. The figures for `day`, its stand-in and the survey below were taken before this change.

## Who has a floor when not everything fits

The fleet's usual beam is overloaded, since one map exceeds five minutes. In `day` seed 3 with no liars, the slowest 1% of
trucks are all on the beam, and each 1% of the beam that goes elsewhere costs them about 0.04 s.

`day` takes seven minutes of processor time. So these runs use a stand-in: the trucks that an instant flood reaches by the
beam, each at its lag and eight times over, scored at the percentile that is the whole fleet's 99th. For 007dd0e it gives
3.2, 3.7 and 5.0, where `day` gives 3.5, 3.7 and 5.2.

| Who keeps a floor beside a new revocation | Seeds 1, 2, 3 | Mean of 10 |
|---|---|---|
| 007dd0e: releases under 10 minutes old, and 4% for the rest | 3.2, 3.7, 5.0 | 3.82 |
| Everyone who fits, newcomers too (a6cf728) * | 4.2, 5.4, 7.0 | 5.34 |
| Each class's latest change, for ever * | 3.5, 4.1, 5.1 | 4.35 |
| **The same, but a whole bundle only until it has had an hour with no urgent release** | **3.3, 4.1, 5.1** | **4.18** |
| The same, but a whole bundle only for 10 minutes | 3.3, 3.8, 5.1 | 3.97 |

\* With the first floors, and before the shorter cycles below.

So the main job's tail is 9% longer than before, and that buys the promise. Half of it goes to a bundle of 24 KB that the
case installs everywhere at the start, and which the beam must take for a new one. The rest goes to steps of 4 to 11 KB.
The last row lost because a 50 KB release beside a revocation every 20 minutes would wait two hours for its floor.
Leaving stragglers 0.5% in place of 2% changed nothing.

One kind of listener is still let down: a straggler on an overloaded beam that listens only in the half hour after a revocation.

## Frames

A model of one listener gave the 75th percentile at 10% loss, for steps of 403 bytes in symbols of 208:

| Symbols between statements | 2 | 3 | 4 | 5 |
|---|---|---|---|---|
| one step behind | **2.91** | 3.18 | 3.54 | 3.97 |
| two | 4.84 | 4.50 | **4.27** | 4.30 |
| three | 6.83 | 6.17 | 5.92 | **5.71** |

A cycle should not be longer than the need, and the square-root gap had rounded up to 3 for one step. That gained 0.09 s on the
stand-in. Proofs of two or three nodes cost no more than one, and shorten the model's 99th percentile by up to 0.5 s; the
stand-in cannot see that. The statement and the step are now 73% of a cycle's airtime, and the rest is proof and framing.

| Tried | Result |
|---|---|
| Trimming an anchor to fit the statement's frame, or covering three cycles | No gain in the model |
| Other classes' cycles of one frame; of 8 s | 4.15 against 4.08; 4.09 against 4.12 |
| Runs of 32 leaves in a new order each pass, so that two stays seldom repeat each other (a6cf728) | One 16 kbit/s fleet went from 172 s to 110. But a run's last cycle has only one anchor: `sat-new-small` 198 and 205, against 196 and 195 |
| Cycles of at most 600 bytes for every stream | Mended 8 of 13 slow fleets, but by arithmetic costs those far behind 30% |
| A log half as long again as a small checkpoint | About 3 more fleets in 100 near the limit. Newcomers pay a quarter more, so it was left |

Symbols of 308 would save a truck that is three behind about 0.45 s, but changing size discards what slow listeners have collected.

## Results

C99 in seconds, on seeds 1, 2 and 3.

| | 007dd0e | Now |
|---|---|---|
| `fast-beam` | 0.8, 0.9, 0.8 | 0.7, 0.8, 0.8 |
| its 5 MB | 1,615, 1,607, 1,607 | 36, 35, 36 |
| `sat-new` | 162, 159, 156 | 158, 158, 156 |
| `sat-new-small` | 198, 194, 199 | 197, 196, 200 |
| `sat-patch` | 12.3, 14.1, 12.9 | 13.4, 12.8, 12.4 |
| `sat-feed` | 76, 75, 79 | 82, 80, 77 |
| `sat-newcomers` | 173, 173, 173 | 173, 172, 174 |
| `day`'s trucks (now with no liars, and a newer relay) | 3.5, 3.7, 5.2 | 3.25, 4.95, 4.96 |

Seed 2 is worse than its stand-in. Two of its four revocations come in the first hour, beside the 24 KB bundle's floor, and
23 of its 30 slowest trucks are from those, 22 of them on the beam.

## The limit, and the survey

The ideal sender took `sat-feed`'s empty version as a restart, and served each listener alone. It now shares the beam between
classes, draws losses, and may go on from a former version (929e810). Traces showed that it still used lags twice. It gave a
far listener the whole bundle and a near one the steps, both at the full rate, and it dropped an urgent class the moment that
the last truck had it. Ending both (a1679b5) took the same 100 fleets from 89 near the limit to 92, with small changes to the beam.

Of 250 fresh fleets (`survey --only beam --seed 95000 --count 1250`) none breaks a promise. 240 have urgent C99 within twice
the limit, 238 have ordinary C99 within three times, and **229 have both, which misses 95%**. Against the limit from before
a1679b5, 214 have both, and still none breaks a promise. Those traced on other seeds were of three kinds:

- A small ordinary release comes an hour or two after an urgent one. The limit knows how long trucks stay away, and the beam does not.
- A truck needs far less than is typical, and loses two statements of a long cycle.
- A truck is just behind the log's start, and takes the checkpoint too.

A wrong guess: I expected to cut `day`'s tail by the frames. They were within a few percent of their best.
