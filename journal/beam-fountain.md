# One fountain for a beam of many classes

Each class bore its own losses, statements and anchors, so [no floors could keep the ten minutes](bugs/beam-of-many-classes.md).
[The specification](../docs/fountain.md) has the format. Figures are the trucks' C99 in `sat-classes`, in simulated seconds: first the
revocations', and then the worst routine release's. The targets are 90 and 450. They are measured unless marked.

**Roofline (computed).** The beam brings 400 B/s at 20% loss. Headers, proofs, anchors and tables leave 69%, and the fountain has
at most 95% of that: 262 B/s. The 80 changes are 80 KB, or 305 s. They come at about two thirds of what a truck's stays can take, so
some trucks never catch up until they stop. No symbol may therefore be wasted at a new release.

## Keeping progress across releases

| Design | Seed 1 | Seed 3 |
|---|---|---|
| Lanes of their own (3f2bd40's design) | 657; broken | 820; broken |
| An edition stays for half an hour and is solved alone. Later releases have their own lanes | 198; 1,100 | 238; 1,074 |
| A new edition voids the symbols of the last (a fluid model, mean of six draws) | 442; 992 | |
| **Units are named by their hashes, and all editions' symbols add up** | 92; 447 | 102; 555 |

The second is commit f27101f1, "Try editions of the fountain that are solved apart". Naming by hash also lets a listener fill in what a
radio brought. Whole symbols would pad a change by a seventh, and 16 stripes pad it by 2% (computed).

## What each later change gained

Each row adds to the one before. These are means of seeds 1 to 4, on which they were tuned.

| Change | Revocations | Routine |
|---|---|---|
| The fountain as an ordinary need | 223 | 727 |
| Its floor goes before news that does not fit anyway, with a little more haste | 107 | 535 |
| Haste for two hours, a start at 6 entries, and a slower fading of revocations | 106 | 486 |
| An edition ends with its table once more | 95 | 476 |
| Five leaves of 32 for the table, not four | 90 | 478 |

In the model, no urgent window gives 173; 258, a fixed one 82; 450, and one sized by the young revocations 74; 319. That is the real
trade-off: urgent leaves are wasted on a truck that has the revocations.

Before the last changes to when it is sent, seeds 1, 2, 3 and the fresh seed 5 gave 92, 60, 94 and 84, and 448, 407, 501 and 525. So the
targets are missed on some seeds. The table takes up to a sixth of the leaves. Letting a listener fill in the part that it knows is the next gain.

## Wrong guesses

- A larger lane for the newest revocation made revocations slower: 215 s with 20% of the beam, and 192 with 10%. Seven come within 23 minutes.
- I took a change of edition for cheap. One traced truck lost 16% of its symbols for want of their tables.
- With a quarter of the beam a stay seldom held a table. On 12 classes that change once, routine releases took 290 and 323 s, against 216
  and 182 in plain lanes. Sending only each pattern's first round, and a larger least floor, gave 216 and 165. That is no gain, so such a
  beam now sends no fountain.
- A full fountain starved a revocation that was too large for it, and a new root. It now yields to both.

## Earlier programs

[A later order of shares](beam-earlier-listeners.md) replaces this one.
Real daemons of 3f2bd40 heard a recording of the beam at 20% loss. They took 12,600 to 20,700 s for 64 classes of 1.5 KB, against 860 to 1,050 s
with no fountain. That is the worst case: the recording keeps the 95% that the fountain has while all its content is new.

Sending it only once plain lanes have lost a floor would spare them more often. But trucks are far behind by then: routine releases took 572, 571,
643 and 611 s on seeds 1, 2, 3 and 5, which breaks the ten minutes. So a busy beam that cannot carry everything starts earlier.

## A scenario that was not tuned on

It has 24 classes that change six times in eight hours, and trucks whose mean gaps are 10 to 60 minutes. An earlier build was measured, on two seeds.
Plain lanes broke the ten minutes for 40 and 43 releases. The fountain broke none, with routine releases at 235 and 360 s. Revocations
did not gain: 226 and 230 s, against 234 and 155.
