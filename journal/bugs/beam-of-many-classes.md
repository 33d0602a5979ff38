# A beam of many small classes misses the ten minutes

Script: `beam_of_many_classes_misses_ten_minutes`.

- **Found by** a model that tested delivery.
- **How it showed.** 96 KB in 64 classes is four minutes of a 4 kbit/s beam. At 20% loss, every listener still lacked some classes
  after ten.
- **Cause.** Each class bears its own losses. It has about 16 frames in ten minutes. For 99% of listeners to have all 64, it would need about
  16 for its 7 symbols and 6 for its statement, before any anchor. So no floors can do it.

## Parity across classes was built, and taken out

When the floors did not fit, each class sent its statement, an anchor and all its symbols in one turn. After each 60 frames came a list of their
hashes and about 30 frames of RaptorQ parity, in a part that older programs skip. A listener checked the repaired frames like any others.

These are 40 new listeners in the core's rig, at 4 kbit/s with frames of 256 bytes. Each cell is how many lacked something after ten minutes,
and how many classes they lacked between them.

| Classes | KB | Loss | Stays | Without | With parity |
|---|---|---|---|---|---|
| 64 | 96 | 20% | 1 | 40, 285 | **0** |
| 32 | 96 | 20% | 1 | 39, 163 | **0** |
| 16 | 96 | 20% | 1 | 2, 2 | **0** |
| 64, one urgent | 96 | 20% | 1 | 40, 322 | 20, 34 |
| 64 | 115 | 20% | 1 | 40, 654 | 40, 238 |
| 64 | 96 | 10% | 10 | 40, 463 | 40, **700** |
| 64 | 30 | 20% | 10 | 10, 13 | **40, 236** |
| 16 | 96 | 20% | 10 | 12, 15 | **40, 279** |
| 32 | 96 | none | 10 | 0 | **40, 176** |

So it passes the script's case, and fails listeners who come for a minute at a time, which is the usual truck. Parity takes a third of the beam,
and is of use only to one who has heard its whole batch. A class that has one or two turns is also missed whole between stays. A beam cannot tell
which kind of listener it has.

## Cheaper statements and proofs cannot do it

A class has 4,690 bytes of the beam in ten minutes, and a frame's header takes 28. Today a statement takes 154, an anchor 90 to 138, and a symbol
of 215 has 28 of proof and tag. This is the binomial chance that a listener lacks one of the 64 at 20% loss, with the best size of symbol and
number of statements, and one symbol in a frame.

| If | Symbols | Statements | Listeners that lack something |
|---|---|---|---|
| one anchor, in the statement's frame, served every symbol | 13, of which 7 are needed | 4 | 42% |
| proofs and anchors cost nothing | 22, of which 11 | 5 | 4% |
| statements cost nothing either | 42, of which 19 | | 0.001% |

So a listener would have to decode symbols that it cannot check, and still too many would miss.

## The fix

[One signed fountain](../beam-fountain.md) carries all classes. The script's ten listeners then had everything after 484 s. These are 40 new
listeners in the simulator, on one seed, with the contact after which the last had everything.

| Classes | KB | Loss | Stays | Seconds |
|---|---|---|---|---|
| 64 | 96 | 20% | 1 | 499 |
| 32 | 96 | 20% | 1 | 444 |
| 16 | 96 | 20% | 1 | 463 |
| 64, one urgent | 96 | 20% | 1 | 522 |
| 64 | 115 | 20% | 1 | 541 |
| 64 | 96 | 10% | of a minute | 433 |
| 64 | 30 | 20% | of a minute | 227 |
| 16 | 96 | 20% | of a minute | 464 |
| 32 | 96 | none | of a minute | 341 |
| 64 | 96 | 20% | of a minute | 526 |
