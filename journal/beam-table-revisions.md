# A fountain's table as revisions

`sat-classes` missed both targets: 90 s for revocations, and 450 s for the worst routine release, which took up to 589. Each earlier change
[only traded one for the other](beam-earlier-listeners.md). A pair of figures below is those two C99s, in simulated seconds.

## Where the beam went

These are parts of the airtime while changes came, on seed 3. The frames were counted in a trace, and the split of the leaves is computed.

| Plain lanes and heartbeats | Anchors | Descriptions | Headers and proofs of leaves | Table | Urgent leaves | Other leaves |
|---|---|---|---|---|---|---|
| 9% | 5% | 2% | 12% | 13% | about 16% | about 43% |

Changes come at nearly the rate that the last column brings them, so a twentieth more of it saves the slowest trucks about 50 s. The table was the
largest waste: a truck heard 11 of its leaves in a stay, and lacked about 200 bytes of it. A truck that missed an edition's table also lost that edition's symbols.

## Options

A model that counts each truck's equations chose among them. These are its means of eight seeds.

| Each by itself | Model |
|---|---|
| As it was | 100; 464 |
| The table's leaves spread evenly | 104; 459 |
| That, with one leaf fewer | 105; 444 |
| Statements 75 bytes shorter | 99; 388 |
| **Revisions, with two leaves of 32** | **94; 390** |

An abridged statement saves only about 45 of those 75 bytes. A listener with another setting could not open it, and its plain lane may be starved, so that was not built.

Revisions use the sliding window that patch logs have. An earlier table is the start of a later one, so the frames that ended each edition are deleted.
The price is that a truck with no table may need two stays for one, where it needed one.

## Measured

| Each row adds to the one before | Seed 1 | 2 | 3 | 5 |
|---|---|---|---|---|
| Before, from earlier runs | 104 | 76 | 110; 525 | 110; 589 |
| Revisions, stripes laid out for each window, and a quarter more urgent leaves | 81; 388 | 72; 371 | 61; 479 | 85; 553 |
| A young checkpoint no longer goes before the fountain; an edition every two minutes | 65; 387 | | 82; 491 | 82; 498 |
| Four minutes again, and 1.6 times the haste | | 83; 399 | 75; 476 | 81; 497 |
| **The former haste and urgent leaves, and [2% more for heartbeats](bugs/beam-starves-heartbeats.md)** | **95; 382** | **88; 384** | **96; 462** | **99; 456** |

Seeds 4, 6, 7 and 8 gave 104; 505, 86; 456, 97; 499 and 92; 443. So both targets are still missed on most seeds. More urgent leaves meet the first on most, but
I kept the larger distance from the ten minutes. More haste and more frequent editions showed no gain.

The checkpoint showed only in a trace of seed 5. It belonged to the newest revocation's class, and took 21% of the beam. Without it, the median truck
needed about 70 s for the releases of that half hour, in place of 230.

## Editions over wires

A keyless relay that was fed by wires had no fountain, since only the heartbeat key can sign a description.

| Option | Verdict |
|---|---|
| The relay sends an edition that nobody has signed | Listeners would store what they cannot check |
| Every wire carries every edition | About 3 KB for each, on every truck's bill (computed) |
| **The relay subscribes on the wires that bring it news, and its peers do the same** | Only the path to the issuer pays |

Anybody may subscribe, so a subscriber chooses only the size of the symbols, and not even that if the issuer has a beam.
Every subscription first renewed the smallest size that had been heard, so honest relays kept one false size alive for good. Now only that size renews itself.
A liar that repeats it every ten minutes still holds the symbols to 160 bytes, which is a computed 8% slower.

A gateway's idle guests have no wire, and [get their editions another way](editions-for-idle-guests.md).

## The day's beam gave nothing

These are parts of the airtime in traces of `bench/beam_day.py --hours 24`, on seed 1.

| Hour | Shards | The 24 KB class | `route-bans` | The revocations' own log |
|---|---|---|---|---|
| 2.5 | 74% | 21% | 1% | 3% |
| 14 | 39% | 23% | 25% | 12% |

| Idea | What it would give at hour 14 (computed) | Why it was not built |
|---|---|---|
| One merged step | At most a seventh of the `route-bans` log, since 3,200 of each step's 3,700 bytes are random ids | Listeners in between could not use it |
| A checkpoint for the log | Nothing: it has about 720 KB, and the log 40 | |
| The fountain in place of the three minimum shares | Shards get about 57% | 3f2bd40 would lose its ten minutes for all three |
| Minimum shares with no margin beyond 20% loss | Shards get about 45% | Losses in bursts would break the ten minutes |
| Smaller statements and proofs | They are about a third of the minimum shares | 3f2bd40 must read those frames |

Of the second outside the frames, 0.60 s is the link's latency, 0.03 s the patch, and 0.29 s the activation. The simulator charges that five syncs
of 50 ms in a row, where [the program waits for three](job-order-and-syncs.md).
