# How much of the fleet has it

## The problem

A model that tried the product as an operator could not say how far a revocation had got. Roadside units had two counters for each class, which mixed versions, so the
documented rule read 83% for a revocation that nobody had. Gateways counted nothing. [coverage.md](../docs/coverage.md) describes what replaced that, and [benchmarks.md](../docs/benchmarks.md) has the present figures.

## Counting a gateway's guests

Keepalives and acknowledgements give the digest of what a truck *knows*. One that has rejected a release looks like one that has activated it. These options were weighed on paper, and have no commits.

| Option | Why not |
|---|---|
| Count by digest alone | It shows a rejected revocation as in force. |
| Have the report make the gateway call a sample | A read-only API would send traffic, and there would be no curve. |
| A confirmation after each activation | It doubles a push's frames. |
| Put the state in the keepalive's random id | It weakens the guard against forged replies, and has room for one class. |
| Each row holds its versions | A count would visit a million rows. |

So a gateway with an API asks each truck once, and the truck then tells when its gaps change. A row holds one byte, the number of a cohort that claims the same. A count reads only the cohorts.

With a million trucks, three alternating runs on a quiet machine gave 3.29 s (3.19 to 3.47) to 99% at c8ec1548, and 3.35 s (3.10 to 3.80) with counting at 12b7a4c9. The gateway took 12.4 µs a truck in both, and
its memory went from 82.9 to 84.5 MB.

Every acknowledgement first counted as having the release. With 200 real nodes and a 60 kB change, the count ran 72 points high, and ended 8 low because a wire's last report is sometimes left out.
Telling of the last gap's end removed the second error. Gaps in the acknowledgement removed the first, which left 1 point (b8b80867). A first try at that asked whether the node needed symbols, and failed, since at that moment it wants no payload yet.

## Counting only those that take a class

A guest's gaps named only classes that it takes, so for any other it seemed to lack nothing, and the report [said 100% when no truck had the release](bugs/report-counted-trucks-that-do-not-take-the-class.md).
A gateway of 0.2.0 refuses a frame with a fifth gap or a new field, so the answer had to fit in one gap: a class id and a 64-bit version. These options were weighed on paper.

| Option | Why not |
|---|---|
| One gap for each class that is skipped, or taken | There is room for four, and real gaps need them. |
| A bit for each known class, under a hash of that list, as for stages | A truck on a budget may never hear of a routine class. Its list then matches no gateway's, and it is unknown in every class for good. |
| The filter that adverts have, with one bit for each class | A truck that takes one class of 64 would pass for a taker of one more, on average (computed). That is the same lie, less often. |
| 64 linear equations, solved for the known classes | It is exact for any set, but a new class gets a random answer until the truck tells again. |
| **Three bits for each class, and a salt that keeps out every other class that the truck knows** | It is used. A new class passes for about one truck in 10,000 that take one class (computed). |

In the test with 64 classes, a salt is found for a truck that takes 1, 8 or 63 of them. None is for one that takes 32. That truck says so, and counts as unknown wherever the filter passes.

At first each activation would have cost such a truck one more keepalive, since only empty gaps could be left to a current advert. The gateway now remembers the filter, and the truck knows that it does.

On a radio the same filter would add about 15 bytes to a lone truck's beacon, which has about as many. A slow radio spaces beacons by their length, so trucks would find each other half as often for the sake of a report.
So the answer is one bit for each entry of an inventory's page, and only in the adverts that are counted. A beacon that has no room for a page says nothing of it.

## What passers-by get wrong

Two faults of the sample mattered more than the estimator. On seeds 1 and 2 of `day-real`, mending both took the mean error from 7.2 points to 3.4, and from 15.0 to 6.2 while a release was spreading. Their effects on the error were not measured apart.

| Fault | Before | After |
|---|---|---|
| One hostile truck poses as many | a unit counted 405 of 31 passes | 26, with long runs thinned |
| A truck is counted again after a fade, by when the unit has updated it | the other 19 units of seed 1 counted 649 of 469 | 407, with the last few nonces kept |

The count is now short, probably because a truck whose nonce was drawn in company is skipped. That bit keeps a yard from being counted every minute.

## Estimators

These are mean errors in points while under 99% have the release, with the bias in brackets. `bench/coverage.py` at b8b80867, "Count a truck that must still fetch a pushed release as behind", has them all.
The rivals' windows leave out the step in which they begin, so they are slightly shorter than the program's would be.

| Estimator | 1,000 trucks, seeds 1 to 4 | 8,000 trucks, seed 5 |
|---|---|---|
| All since the release | 27.2 (−25.7) | 28.6 (−28.3) |
| Isotonic regression | 18.3 (+16.3) | 25.6 (+25.3) |
| The last 15 minutes | 10.3 (−8.2) | 10.5 (−10.3) |
| The last half of the age, or 5 minutes | 10.1 (−7.4) | 10.9 (−10.6) |
| The last third, or 5 minutes, in the program | 7.4 (−3.8) | 6.8 (−6.4) |
| A logistic curve in log time | 8.0 (+1.9) | 3.8 (−0.8) |
| The last 5 minutes | 8.0 (+0.2) | 3.3 (−1.5) |
| **The last eighth, or 5 minutes, in the program** | 7.2 (−1.4) | 3.8 (−3.2) |

The last three are close. A window is a sum, so Prometheus can give the same figure, and one that grows has a larger sample when the last percent matters. The eighth was chosen on these runs.

The first choice was a third. An ideal relay on the same contacts put passers-by 10 points ahead of the fleet, since busy trucks pass more often, and the lag was to offset that. The simulated lead was far smaller.
Earlier releases' curves would make a steadier guess, but would hide a release that is failing, as the old rule did.

## What is left

- A thousand trucks give about 14 passes in five minutes, so one reading in mid-spread has a computed standard error of 13 points. No estimator mends that, so the report gives the range first, and the share after it.
- The count of guests [trails the truth](bugs/gateway-counted-a-truck-before-activation.md) by up to 15 s at a crowded gateway.
- A truck of 3f2bd40 that lacks one class can be unknown for routine releases of others.
- A radio cannot tell whether any unit counts, so a device's adverts name its rejections in every fleet.
- Curves are not saved across a restart, and a mirror's clients are not counted.
