# Capsules on a beam of many classes

Figures are simulated seconds, or counts from the core's rig.

## A relay that has no fountain

Only the issuer can sign a [fountain](beam-fountain.md). A relay that is fed by parcels, a mirror or a radio had none, and its plain lanes [cannot bring 64 classes of 1.5 KB in ten minutes](bugs/beam-of-many-classes.md).
That entry's arithmetic ends with "a listener would have to decode symbols that it cannot check". A capsule is just that, and any holder can make one.

A class has 16.5 frames in ten minutes at 4 kbit/s. Its bundle and its packed statement are seven shards, and any seven will do. At 20% loss, a listener lacks a given class with a chance of about 0.04%.

So a lane whose share would not even bring it to a listener who loses nothing now gives that share to its capsule. This table has 20 trucks that hear ten stays of a minute at 20% loss. It counts the classes that they lack between them.

| Classes | Plain lanes | Capsules | Capsules of distinct shapes |
|---|---|---|---|
| 64 new ones of 1.5 KB | 463 of 2,560, in [an earlier trial](bugs/beam-of-many-classes.md) at half the loss | 73 of 1,280 | 0 of 1,280 |
| 40 new ones of 2.5 KB | not run | not run | 0 of 800 |
| 64 changes of 700 bytes | not run | not run | 7 of 1,280 |

I had expected the middle column to be zero. A shard names its class by one byte, and 64 classes have about eight pairs that share one. Equal bundles then gave equal headers, and after a loss the two chains mixed.
The sender now gives one of each pair a symbol that is a byte longer. Listeners needed no change, so 0.2.0 gains too.

| Other ways | Why not |
|---|---|
| Parcels and mirrors carry the editions | Three more routes for them, and none helps a relay whose frames are smaller |
| Each class's shards in one burst | It would outlast junk. But ten stays of a minute miss both of a class's two bursts with a chance of 13% |

**The price.** A listener holds shards only in memory, and only 2 MB of them. If it restarts between stays, or hears junk at 50 times the traffic, it has only the plain lanes. Those keep what the capsules
do not need, which is 3% with 64 classes of 1.5 KB. Such a listener needed about 1,000 s before, and by arithmetic now needs hours. A revocation that has its minimum share keeps its plain lane.

## `sat-classes` was slower than in 0.2.0

Its mean on seeds 9101 to 9108 was 98.5 s, against a target of 80. Traces showed two causes, and both are of the shares.

- A routine checkpoint that was new at a revocation kept its rank, and 23% of the beam, for two hours.
- The last few unchanged bundles *fitted* beside the fountain as news, probably because steps had become a sixth shorter. They were then promised 45% of the beam, and the urgent leaves had under a fifth.

These are means of seeds 9101 to 9104, which were the worst. Rows from the third on are each added to the second alone.

| Change | Revocations' C99 | Worst routine release |
|---|---|---|
| None | 118 | 434 |
| A new checkpoint has its rank for ten minutes, and the fountain leaves room only for classes in its table | 92 | 377 |
| A capsule for each recent revocation, in place of the urgent leaves | 149 | 383 |
| Smaller capsules beside half of those leaves | 169 | 379 |
| No promise to whole bundles for half an hour after a revocation | 72 | 339 |
| Urgent leaves for 2 patterns, where they were for 2.75 | 61 | 424 |

Capsules looked best on paper, since they need no table. They lost because their shards do not add up with the fountain's symbols, and because a truck that misses their half hour waits for the whole fountain.
Withdrawing the promise was the best on both counts, but promises outrank speed.

With 2 patterns, seed 3's worst routine release took 563 s, which is too near the ten minutes. With 2.35 it took 471. A pattern lasts 25 s, so I chose 2.4, which is a stay of a minute. The old 2.75 had made
nearly every unlucky truck wait for a second stay.

The fresh seeds 9201 to 9208 then gave 74, 59, 87, 72, 92, 86, 77 and 80 s. The mean is **78**. The worst routine release took 289 to 444 s, and every promise held. The old build was not run on those seeds.
The capsules that lost are in the commit "Try capsules beside the fountain".
