# Short contacts on spent budgets

## The problem

In 17 of 4,000 stories of passes (`explore --passes`, from seed 50000000), a truck missed a revocation of 1.5 KB in ten minutes of contact. Each had budgets of
400 KB a day and short contacts. Traces showed six causes.

| Cause | Change |
|---|---|
| The asker probed every 2 to 3 minutes, and found five contacts of 200. Its reserve stayed full. | A *pursuit*: the reserve pays for a try every 10 s, up to a third of what it can spare. |
| The sender sent 12 to 20 frames after the asker had left. | A slow-start *window* of three frames, on wires and radios alike. |
| Both ends sent all 13 pages of their inventories at each contact, ahead of the symbols. | The sum of the urgent versions shows which end lacks something. It does not search while a short revocation is coming. |
| The newest statement came, and the contact's end cut off the others. Only a page could then find them. | The peer guesses: it sends the few revocations since the ends last agreed. |
| Of revocations that came while the reserve was full, only the newest could use the sealed bucket. | [One share](budgets.md#one-share) for those of one day. |
| Lost frames wore a stream out, and unanswered probes made a payload pass for withheld. | A spent wire forgets a stream after 8 s, and silence clears the count. |

## What each change gains

These are the hardest stories of 8,000 seeds: a budget, the shortest contacts, at most 300 kbit/s, frames of at most 340 bytes, and two or more revocations of 1.5 KB.
The time is that of contact until the last revocation, with 600 s for a miss. All are measured, on seeds that the work was tuned on.

| The 59 wires and 82 radios that both programs ran | Wires missed | Mean | Radios missed | Mean |
|---|---|---|---|---|
| Before | 11 | 207 s | 7 | 107 s |
| All but the guess | 2 | 103 s | 0 | 38 s |

Single changes were switched off in a build before the guess. It had a bug that stopped 13 of the 104 radios early, and those are left out where it struck.

| | Of 78 wires, missed | Mean | Of 91 radios, missed | Mean |
|---|---|---|---|---|
| That build | 2 | 104 s | 0 | 28 s |
| No pursuit | 6 | 214 s | 1 of 104 | 64 s |
| No window | 3 | 103 s | 2 | 48 s |
| A window of two frames | 2 | 101 s | 3 | 48 s |
| Silence counts against a payload | 2 | 107 s | | |
| Proofs do not start again with a contact | 1 | 99 s | 2 | 42 s |
| A spent radio shows all its pages to one that is behind | | | 1 | 45 s |
| With the guess, in a later build | 0 | 85 s | | |

The pursuit is most of the gain, and the guess removes the tail. On wires the window gains nothing that these runs can show. One or two misses are chance.
The share, the sum and the 8 s were not measured alone.

## Other classes' statements

A change of keys signs each class again. With 64 classes, two of them spent the reserve of a 300 kB budget on statements that the truck had no use for.
A truck that holds back, and cannot spare 400 bytes for each other class, now names its own in a filter of 64 bits. Both ends then compare only those.
Six changes in a row pass on real daemons. A gateway of an earlier release ignores the filter. Leaving out only statements that were signed again needed no
new field, but 64 real revocations cost as much.

## Wrong guesses

- Halving a stream's wear whenever the asker had halved its need. Streams still wore out with five symbols to go.
- Pursuing whatever is lacked. A release longer than the reserve then cost 487 KB of requests, so a pursuit leaves the payload's own bytes.
- Beginning a radio's pursuit only for a neighbour that may know more. Fresh seed 70000616 has one that is only behind.

Two spent radios still find each other first by a beacon every 4 minutes, so contacts of a second can all be missed.

## Fresh seeds

Of 2,000 seeds of the fleet explorer from 70000000, 7 failed. Only 70000616 had a budget. It is mended, and all 250 stories of passes among those seeds now hold.

| Seeds | Failure |
|---|---|
| 70000617 | An ordinary release does not cross a radio with three liars, because its holders [forget the asker](bugs/slow-asker-is-always-new.md). |
| 70000550, 70000673, 70001290 | The check of pairs, as on 768c490. Cut down, the first offers a release of replaced keys, and the second's holder has evicted its checkpoint under a small cap. |
| 70000950, 70001509 | The story's issuer never published some bundles. That was [a fault of the explorer](bugs/explorer-expects-a-backlog.md). |
