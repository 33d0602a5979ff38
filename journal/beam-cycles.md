# Cycles, shares, and where a beam's seconds go

The shares have been replaced: see [beam-shares.md](beam-shares.md).

## The problem

`day`'s C99 is decided by the 4% of trucks that meet the beam before any other holder: it is about their 75th
percentile. They lack one to three steps of 403 bytes. They waited for a statement, then for symbols that were a third
proof, on 85% of the beam. `shares.rs` had five passes that corrected each other.

## Frames

A small Monte Carlo model came first. It gives the day's C99 on seeds 1, 2 and 3, with 95% of the beam. G is the frames
of symbols between statements.

| design | G | seeds 1, 2, 3 |
|---|---|---|
| whole paths, and symbols before the statement dropped (as before) | 2 | 4.2, 5.1, 6.9 |
| whole paths, and such symbols held | 2 | 3.3, 4.2, 6.0 |
| an anchor beside the statement, symbols of 308 | 3 | 3.9, 4.1, 4.8 |
| **the same, symbols of 208** | 2; 3; 4 | 3.2, 4.1, 5.8; 3.3, 3.8, 5.3; 3.7, 3.9, 5.1 |
| a third of the step inside the statement, and short proofs for a few leaves | 1; 3 | 2.8, 4.4, 6.5; 3.9, 4.1, 5.0 |

No fixed G suits all three, so the issuer signs how much was published in the last half hour, and the beam takes G from
the square-root rule. Frames below the MTU win: a step in two frames of 224 bytes beats two of 337. Inlining part of a step
wins only for a truck exactly one behind, so only a whole tiny step goes in the statement.

**Holding unchecked frames** is the largest single gain, and [one-way-schedule.md](one-way-schedule.md) had rejected
it because junk could fill the buffer. It can, and the listener then waits for the next cycle. The buffer is 64 parts
in memory, on one-way links only, and each part is hashed once at most.

| seed 1, C50 / C99 | held | dropped |
|---|---|---|
| `sat-patch` | 6.7 / 13.3 | 8.5 / 18.5 |
| `sat-new-small` | 175 / 209 | 216 / 271 |

The second column is also what a flood on the beam would cost. It is worse than 5574b7b's 219, because an anchor now
covers the cycle before it and not the one after. These two rows predate the 6 s limit on cycles below.

## Each change by itself

Truck C99 in seconds, on seed 1 unless three are given.

| | `sat-patch` | `sat-new` | `sat-new-small` |
|---|---|---|---|
| 5574b7b | 16.9 | 171 | 219 |
| cycles, held frames and the new shares, with the old log | 13.4 | 164 | 206 |
| the linear stream too | 13.3, 15.0, 13.7 | 175, 169, 174 | 209, 206, 207 |
| a longer gap, and 2% in place of 5% for payloads that cannot meet the deadline | 12.8, 14.2, 12.6 | | |
| cycles of at most 6 s | | 162, 159, 156 | 198, 194, 199 |

I expected the linear code to be free for a first download. With 1,400-byte frames its smaller symbols made anchors
look cheaper than whole paths, a cycle then lasted 46 s of a 60 s stay, and one lost anchor cost the stay.

## Shares

One water-filling with weights, floors and caps replaces the five passes. The survey of drawn fleets shaped the floors:

- A floor in bytes gave a 200-byte ordinary step one cycle in ten minutes, which trucks with short stays missed. A floor
  is now at least 24 frames, and a payload with a small share has short cycles.
- A feed of urgent releases kept the 4% limit on floors in force for good, so a rush now has a token bucket.
- With weights alone, a checkpoint too large for a floor got 0.7% of an idle beam.

| beam fleets of the survey | break a promise | within twice the limit |
|---|---|---|
| first build, 40 fleets | 2 | 33 |
| with these floors and the larger mixed checkpoint, 80 fleets | 0 | 75 |
| and small streams paced for one step, not for newcomers | 0 | 77 |

Of the three others, two miss by 2.2 times, and one needs 18 s where the limit is 1.9 s, at 19% loss. Ordinary releases beside urgent ones
need 10 to 40 times their limit. They keep the promise, and that is the price of the urgent weight.

## Where the seconds go

The limit is the lab's ideal sender, which knows each lag and sends one statement, at the mean loss. The parts are
estimated from the frames that the beam sends, and *bad luck* is what remains between them and the simulator's C99.

| seconds, at C99 | `day`, seed 3 | `sat-patch` | `sat-newcomers` | `sat-new` | `sat-new-small` |
|---|---|---|---|---|---|
| the limit | 3.8 | 6.7 | 119 | 117 | 138 |
| proofs beside symbols, and the overhead of more frames | 0.4 | 0.8 | 13 | 12 | 12 |
| anchors, and statements after the first | 0.6 | 2.1 | 27 | 4 | 20 |
| other payloads and heartbeats | 0.3 | 0.3 | 1 | 1 | 1 |
| frames cut by the ends of a stay | 0.3 | 0.3 | 3 | 9 | 3 |
| bad luck | 0.1 | 2.6 | 8 | 19 | 24 |
| **measured** | **5.5** | **12.8** | **171** | **162** | **198** |

`sat-feed` has 14 / 76 against the 10 / 45 of an unauthenticated sender that knows each lag. Symbols are about 70% of the
airtime where that sender has 94%, which makes 45 into 60. The rest is a second stay, with its wait for a new statement.
The lab's own limit for it, 872, is no use, as its ideal sender takes the empty version as a restart.

## The miss

`day` needs 5 s on each seed and 4 on their mean. It gives 3.5, 3.7 and 5.2, against 5.7, 5.4 and 7.9 before.
Seed 3 gave 5.5, as in the table, before the longer gap; the other two were not run again. It has three revocations in 18 minutes, and 42 of its 145 activations
on the beam are three behind. For them 1,209 bytes of steps, one statement and one anchor take 4.3 s with no loss at all. Six of
the 28 slowest contacts are on the radio and not on the beam. In the model, none of these reached 5 without costing seeds 1 and 2 more:

- gaps of 2 to 8, proofs of 0 to 3 nodes, and symbols of 208, 272 and 304 (the best for seed 3 was 4.7, with 4.2 and 4.4);
- trimming an anchor's cover until it fits beside the statement, which was no better or worse.

Giving the other classes nothing for half an hour would gain about 0.3 s, and would break promise 4 for them.

The case flatters the design in one way. Its stream is young, so its tree is 8 deep. After a week it is 12 deep, and the
model then gives about 0.3 s more on seeds 2 and 3.
