# Answers at a yard's edge

## The problem

On the radio, the slowest trucks of `day-real` pass the edge of a yard. In 7 of 22 that were traced, the holder heard the truck's advert, but its answer was suppressed or lost.
A neighbour inside the yard had sent the same statement, which the truck could not hear. The deadline that ends suppression grew with the crowd, and doubled with each use.

## A short deadline was built, and taken out

In d873b300, a pressing statement's deadline is two beacons, or 250 ms on a fast radio, and never grows. That also removes the exception for the source, which alone had a short one.

These are urgent C99s in seconds, as the mean and the worst of seeds 11 to 60, with no other change.

| Case | Before | After |
|---|---|---|
| `yard-edge` | 2.11, 4.25 | 1.90, 4.06 |
| `sleepy-sensors` | 25.8, 63.5 | 23.7, 46.1 |
| `crowd-real` | 5.75, 10.8 | 5.74, 11.0 |

On seeds 1 to 10 the worst of `yard-edge` rose from 2.67 to 3.16, and the mean of `crowd-real` from 5.5 to 6.3. Seven other radio cases did not move.

It lost on `rush-hour`. Its ordinary bundle took 324, 257 and 237 s on seeds 1 to 3, against a ceiling of 220; seed 1 takes 210 without it. `muzzle-1mb` went from 10.8 to 11.1 s
on seed 2. The likely cause is that liars never stop asking, so every holder answers four times a second for good. That was not traced. A next try should make the short deadline
a ration, or give it only to a neighbour that is newly heard.

## Wrong guesses

More answers on a slow, crowded radio should have cost `sleepy-sensors` airtime, but it gained. The gain at the edge is a tenth, where a trial on two days had shown a quarter.
The other 15 trucks are not helped: the holder never heard them above the yard's bulk traffic, or liars kept them quiet.
