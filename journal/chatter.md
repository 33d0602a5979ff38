# Bounding the chatter of a crowd

## The problem

In `sleepy-sensors`, ninety sensors wake on a slow radio with no idea of their number. Their adverts and requests collided,
collisions hid them from each other, and so nothing was suppressed. With `007dd0e` the case never finished.

## Options

Each sets a device's share of the air for adverts, requests, statements and offers. The figures are the urgent C99 of
`sleepy-sensors` in simulated seconds, as the median and the worst of seeds 1 to 3, on `b21d139`.

| Controller | Switch | Urgent | Ordinary |
|---|---|---|---|
| No share, the draw alone | `X_CTL=0` | 80, 178 | 143, 162 |
| LIMERIC: the share moves linearly towards a target load | `X_CTL=2` | 40, 131 | 95, 101 |
| **Reactive, as in ETSI TS 102 687: the share is a function of the load** | | 33, 37 | 77, 94 |
| The same without the draw | `X_LOT=0` | 44, 45 | 107, 121 |

An earlier build had AIMD too, at 73 to 125 s where LIMERIC had 78 to 128; it was not committed. The likely reason that the
reactive one wins is that a sensor is awake for too short a time for a controller with memory to converge.

## What the load cannot show

The load that is heard *falls* when the link collapses. So the average rises fast and falls slowly, and a second signal divides
the share: the time for which the device's own frames wait behind frames that it does not hear. A liar cannot feign that without
jamming. Without it (`X_SQ=0`), the worst seed of `crowd-real` took 19.7 s, against 5.1.

At first a sender that an asker prefers was exempt, since in a platoon its waits come from hidden senders. On a fifth of the seeds
`crowd-real` then never recovered: 150 holders shared 48 labels, and dozens were preferred at once. A preferred sender is now
slowed too, in proportion to its group. The collapse still begins on about one seed in eight, and costs about 5 s.
Three ways to prevent it changed nothing that 16 seeds could show: rarer guaranteed turns, less slack after a collision, and
asking for no more senders after one.

## The bound on the debt

| Longest debt, in beacons | `distracted` | `sleepy-sensors` |
|---|---|---|
| 2 | 0.5 | 120 |
| 4 | 0.3 to 0.4 | 29 to 34 |
| **8** | 0.8 | 25 |
| None | 4.7 | 28 |

A liar can make the load and the group seem as large as it likes, so a bound is needed. Too low a one gives back the crowd.

## Wrong guesses

- That offers of symbols need no share. `sleepy-sensors` never finished.
- That a gentler slope would be more stable. A steepness of 12 in place of 18 gave 47 to 185 s.
- That a waking device can count its neighbours. It hears too few, so the draw assumes 128.
