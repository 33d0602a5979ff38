# Rollouts on the links

During a rollout the fleet runs two bundles, and a patch log leads on from only one. A revocation must stay small for both, and for
3f2bd40, which never fetches a staged step. The figures are single runs of the tests in `driftcast-issuer/tests/issuer/staged/`, unless a script or scenario is named.

## Where a revocation starts

The bundle has 140,000 random bytes, and the revocation adds 200. Each cell has the frames and bytes that a lossless beam (4 kbit/s, frames
of 200 bytes) sends until a device activates it. With no rollout that takes 3 frames and 597 bytes.

| Staged change | From the general bundle: any device | Through the staged steps: a device without them | The same: a canary |
|---|---|---|---|
| 30 bytes | 6, 804 to 818 | **4, 696** | **4, 696** |
| 200 bytes | 6, 805 to 819 | **6, 1,083** | **5, 906** |
| 3,000 bytes | **6, 805 to 829** | 47, 8,890 | 25, 4,795 |
| a rewrite | **6, 804** | 975, 186,091 | 975, 186,030 |

The issuer chooses the bold ones. It goes through the staged steps if they and the new step have at most 700 bytes, or at most an eighth more than the
direct step. The second rule serves a release that keeps the staged change. On a wire the direct step costs 861 to 875 bytes, against 850 with no rollout.

A canary applies a direct step to the general checkpoint. **We guessed that it would at worst fetch that again.** With room for 2.5 bundles it
could patch its way into the stage, and then had no room to leave, so it never took the revocation. The planner now keeps a device out of a stage unless the way back fits.

**The gap has a price.** A capsule cannot cross it, so a beam may send plain symbols where it would have sent a capsule: 6 frames for 3, or 0.5 s.
Not built: the staged log could leave the gap instead, as room for revocations. A later release would then have to jump the staged steps, and positions would no longer rise with versions.

## The beam

A staged release has lanes only for what the general one lacks, and is never urgent.

- **A long staged payload waits while any revocation is under ten minutes old.** Its minimum share had slowed another class's revocation of 6,000 bytes
  from 11,110 bytes of airtime to 58,848. It now takes 11,129. Revocations that come less than ten minutes apart keep it off the beam.
- **A promotion is only a statement,** but in a long payload's lane that came round every few minutes. Field 20 marks promotions, widenings and halts, since a relay may
  not have heard the rollout. For an hour such a statement shares the airtime of revocations that are over ten minutes old.
  On `day-real` with seed 4 and four stages of 5%, the trucks' C99 after a promotion fell from 61.3 s to 5.5 s. **Their C99 for revocations rose from 3.92 s to 4.14 s.**
  With `VERDICT_S` at 0 the statement has only a routine lane. Seeds 4 and 5 then gave 17.7 and 12.0 s for promotions, and 4.11 and 4.29 s for revocations.
  At an hour they gave 5.54 and 4.86 s, and 4.14 and 4.48 s. So the sharing cost revocations 0.11 s on average, which two seeds cannot tell from chance.
- **A small bundle's staged step is slower than a plain one:** a C50 of 96 to 150 s against 25 s, for 3.5 KB of 100 KB in a simulated fleet that has only a beam. A plain step rides in the stream that newcomers
  need anyway. In a rollout they need the general stream, so the step has only a lane of its own.

## Two-way links

An advert cannot say whether its sender has a staged payload. So only a new neighbour hurries a request for one. These are the frames of a pair in half an hour:

| | No rollout | One runs the staged bundle | Nobody has its payload |
|---|---|---|---|
| wire | 23 | 23 | 147 |
| radio of 3 Mbit/s | 8,940 | 8,940 | 11,780 |

Behind a real gateway of 3f2bd40, a canary asked in vain. It used 6,613 bytes in the first four minutes and about 1,600 in each of the next two such spans, against 1,168 when idle.

A gateway counted the gap into what its guests lack of a revocation. It now counts the steps after the general bundle.

A mirror's head first listed staged payloads in a field of their own, for the sake of 3f2bd40. That program has no mirrors, so they are now further bits of the entry.
