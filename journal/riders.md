# A revocation rides on the stragglers' frames

Figures are simulated seconds unless they say otherwise. [docs/capsules.md](../docs/capsules.md#riders) has the format.

## The problem

A third of `day-real`'s beam goes to minimum shares of other classes, and two thirds late in the day. Nearly every truck already has those bytes. They cost the slowest 1% of trucks
1.2 s in the first three hours, and over 2 s later. They cannot be cut: holding them to 5% broke the ten minutes for 64 releases of `sat-classes`.

## The idea

Each of the two audiences knows what the other lacks. So a frame can be the sum of a shard and a symbol, and each takes out the half that it knows.

[An earlier sketch](beam-priorities.md#what-the-floors-leave) would use only bytes that are old enough for every truck to have. That turned out to be needless. A truck that lacks the carrier
loses nothing by a rider, since the plain frame would not have brought it the revocation either. So shares stay as they were, and riders are added to whatever frames can bear them.

## The hard part is the straggler

It must take the shard out, so it needs the whole capsule. A newcomer has nothing of the revocation's class, and cannot check any of that capsule's bytes. These ways were weighed by arithmetic, and only the last was built:

| Way | Why not |
|---|---|
| Wait until it has the class's log by the plain lane | That takes its whole ten minutes |
| Put a digest of the capsule in each frame, and keep every capsule that junk gives | It must solve and hash a whole capsule for each false shard, and keep fifty for each genuine frame |
| Let only the last step and the statement ride, as a second, narrow capsule | Its shards add up with the wide ones only by general elimination, and a newcomer needs a second kind of plain shard |
| **A rider names the last plain shard, and the carrier's own proof judges the result** | |

The chain of names already keeps junk out of a capsule. A capsule is kept once it has given a symbol that is *new*. If any right proof would do, a liar could replace the kept capsule at will, by
letting a false one ride on a symbol that it had overheard. Now each such lie brings the listener one symbol of a payload that it wants.

Two rules bound what a newcomer loses. A capsule rides only if a stay of a minute brings all of its plain shards. And none rides within five minutes of the start of the one before, since
frames that wait for one capsule are lost when the next comes. The carriers' shares grow by 7% to pay for the rest.

## Room in the frame

Symbol sizes are signed, and the largest leaves three bytes free beside a proof of two nodes. A proof of one node leaves fifteen, and costs no airtime, since the anchors grow by less than the
proofs shrink. The rider's header has exactly fifteen. Its value must fit in the carrier's symbol, so shards are now cut no longer than the largest symbol, and a stream of long steps has symbols of that size.

## What they gain

`bench/beam_day.py`, whose C75 stands for the day's C99. These are means of the fresh seeds 9101 to 9108, with 150 trucks:

| | C50 | C75 | C99 |
|---|---|---|---|
| Before | 3.35 | 3.91 | 6.82 |
| [Units](beam-units.md), and steps of 365 bytes in place of 402 | 3.12 | 3.64 | 6.06 |
| **And riders** | **2.81** | **3.27** | **5.80** |

With `--junk junk` on four of those seeds, C75 went from 3.91 to 3.53. Riders gain little under junk, since no shard names one.

After hour 11, on seeds 7001 and 7002, C75 went from 5.09 and 7.05 to 4.32 and 6.63 at first. A trace showed that most frames had no rider. The capsule's share had fallen just under what brought it in 30 s, and
the other log's symbols were a few bytes shorter than a shard. With 40 s and the largest symbols it was 4.32 and 4.40. I tuned on those two seeds.

Four fresh seeds, with 60 trucks, went from a C75 of 8.06, 6.56, 4.68 and 7.45 to 5.55, 6.16, 4.55 and 4.99. That is a mean of 5.3 from 6.7, and misses the target of 4. Traces of two of them show riders in nearly all
of the older lanes' frames. But the other classes change a dozen times a day, and a truck that has missed a revocation has often missed such a change too. It cannot mint that carrier's symbols, and has only the plain shards'
third of the beam. Sending stragglers an older release's stream would help it, but they would have to accept that release too.

A later build gave 5.25, 6.24, 4.35, 4.50, 4.83, 6.04, 4.07 and 4.69 on seeds 9101 to 9108, which is a mean of 5.0. Nothing in it was aimed at that hour. Trucks that lack one revocation have a mean C75 of 4.1.
A third lack two, and need 5.6 to 7.9 s.

The whole of `day-real`, for three hours on the fresh seeds 9101 to 9108, has a C99 of 3.44, 2.99, 3.08, 2.79, 3.71, 3.22, 3.18 and 3.01. The mean is 3.18, where other seeds had 3.80 before. Every promise held.

## With the default `--mtu`

Those figures are for an issuer whose `--mtu` is the beam's 340. The default is 200, and symbols then have 168 bytes. Only one fits a frame, a shard was longer than that, and so nothing ever rode.
The beam now also tries shards as short as each carrier's frames, and takes the size that brings the most bytes a second.

| `bench/beam_day.py`, means of seeds 9101 to 9108 | C75 |
|---|---|
| `--issuer-mtu 200`, before | 3.67 |
| **The same, with shorter shards** | **3.47** |
| The beam's own 340 | 3.25 |

So the defaults get about half of the gain. A revocation of 530 bytes is four such shards of 133, and each takes a frame that is cut for 168.

## What junk costs

By the `junk_cost` example, in a test build on a busy machine, a signature check took 40 µs. A false rider took 11 µs of a listener that wanted its carrier. It took 24 µs of one that had a carrier of 128 KB,
which I had estimated at 10. That is too near a signature check, so such a listener now mints for only ten riders a second. Junk can use that ration up, and the listener then has only the plain shards, as it had before.

## A shorter statement was not built

A packed statement has 160 bytes. About 17 could be copied from an earlier release, and the 12 of the digest could be computed, though junk would then be solved whole before its stamp failed.
Taking 14 bytes off the overhead of *every* frame gains more than that would, and it took C75 from 3.27 to 3.18. A third packed form is not worth less than a tenth of a second.
The bundle's hash and the tree's root are another 44 bytes. To compute those, a truck would apply a patch that nothing had vouched for.
