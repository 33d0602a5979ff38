# A revocation in two frames

## The problem

A beam serves nine in ten of `day-real`'s slowest 1% of trucks. A revocation there is a step of about 402 bytes and a statement of 200.
It took about 1,070 bytes in four frames, the rest being padding, an anchor, proofs and headers. Two frames have room for 680, so
none can be checked alone. Yet junk at 50 times the traffic must cost only hashes, and at most triple the wait.

Figures are measured unless they say otherwise. [docs/capsules.md](../docs/capsules.md) has the result.

## The bytes

| Change, with what it saves by itself (computed from real sizes) | Bytes |
|---|---|
| Symbols cut to fit the step and statement, in place of the stream's signed size | up to 197 |
| The signed digest in place of the anchor and proofs | about 175 |
| The class and setting copied from an earlier release | 45, and 30 more for each sealed segment |
| One code over step and statement, in place of a symbol beside half a statement | none for one step; 5 frames for three steps, and not 6 |

| Urgent releases | Count | Step, bytes | Fit two frames of 340: not abridged; abridged | Shards as built |
|---|---|---|---|---|
| `day-real`, seeds 1 to 8 | 16 | 398 to 404 | 16; 16 | 2 of 293 to 296 bytes, when cut for one step |
| `sat-patch`, whose frames have 256 | 8 | 411 to 416 | 8; 8 | 3 of 212 to 219 |
| `sat-newcomers` | 4 | 311 to 312 | 4; 4 | 2 of 251 to 277 |
| `sat-feed`, those that have a capsule | 46 | 30 to 2,197 | 21; 23 | 1 to 8 |
| `sat-late` | 2 | 582 to 588 | 0; 0 | 3 of 270 |
| `sat-classes` | 8 | 755 to 762 | 0; 0 | 3 of 328 |

The abridged counts are the same for headers of 9, 15 and 27 bytes. So size alone did not choose among the designs below.

## Telling shards from junk

Commit `aa3897bd`, "Try other ways to tell shards from junk", has all five, chosen by `DC_DESIGN`. For these runs a few uncommitted lines gave the
shards two thirds of the beam and took the revocation's plain symbols off it. Each cell is C75 / C99 in seconds, from
`bench/beam_day.py --trucks 200 --loss L --junk junk`, as the mean of seeds 1 to 8.

| Design | Header, bytes | 10% loss | with junk | 30% loss | with junk |
|---|---|---|---|---|---|
| Take the last shards with the same header | 9 | 3.87 / 5.9 | never | 4.84 / 8.5 | never |
| Also try up to 153 combinations for each frame (40 trucks under junk) | 9 | 3.87 / 5.9 | 8.5 / never | 4.84 / 8.5 | 9.5 / never |
| A Merkle path over rounds of eight; group by the implied root | 27 | 4.06 / 6.2 | 4.32 / 8.4 | 5.13 / 9.4 | 5.58 / 11.5 |
| **Each shard names the one before** | 15 | **3.89 / 6.0** | **3.98 / 7.8** | 4.93 / 8.6 | 5.92 / 15.7 |
| Each names the two before | 21 | 4.02 / 6.4 | 4.02 / 6.4 | 5.07 / 8.9 | 5.17 / 11.8 |

"Never" is not within the minute's stay. On the last three, `forge-release` did about as much harm as `junk`. `replay` only helped, since an
older revocation is a gift to a truck that is two behind.

Combinations work for pairs (3.63 s for trucks one behind), and fail for three shards. The tree costs three nodes, and a listener loses its
shards at the end of a round. A chain has no rounds. Its names matter only under junk, where the wait may triple, so one is enough for two
shards. Longer capsules have two.

**The width of a name (computed).** Passing for one shard takes 2^48 hashes, which is 3.5 hours at an assumed 22 billion a second for a GPU.
It does the harm of one lost frame. Spoiling two thirds of a 4 kbit/s lane takes about 8,000 GPUs; with 5 bytes, 35 would do. A
chain starts from a random name, so a salt would add little. The sixth byte costs 8 ms.

## What each later change gained

- **Cutting for every recent version.** Two steps need 962 bytes, which is four symbols of 280 or three of 321. On seed 5, trucks two behind
  went from a C75 of 5.64 s to 4.85, and those one behind from 3.51 to 3.73. The mean of eight seeds went from 3.95 to 3.89.
- **Solving the statement first.** By the `junk_cost` example on a busy machine, the dearest false shard went from a quarter of a signature
  check to a sixth. Running the interpolation's loops across the shards, and finding each link once, made it a tenth. One of a capsule of two
  symbols costs a 25th, and a false symbol a 20th. While a device lacks a release within reach, junk with its genuine statement is solved whole.
- **More and shorter shards lost.** Two degrees of bias towards them took C75 from 3.93 s to 3.98 and 4.08. It was not committed.

## With the real schedule

| Seconds; seed 1 for the cases | Before both | With capsules and the [new schedule](beam-priorities.md) | And `junk` |
|---|---|---|---|
| `beam_day.py`, seeds 1 to 8, C75 | 5.93 | 3.93 | |
| The same on seeds 11 to 18, C75 / C99 | | 3.75 / 6.0 | 3.90 / 8.0 |
| `sat-patch`, C50 / C99 | 6.5 / 11.6 | 6.3 / 10.4 | 6.7 / 16.1 |
| `sat-newcomers` | 4.5 / 174 | 4.6 / 174 | 6.0 / 193 |
| `sat-late` | 22.8 / 42.0 | 5.7 / 16.3 | 6.5 / 18.5 |

A three-hour day has a young log. Once the log is longer than a capsule, the schedule keeps more for plain symbols: with `--hours 48`, the few
trucks that were one behind had a C75 of 4.2 s, against 3.5.

## Wrong guesses and bugs

- The first runs under junk matched the clean ones. No junk had arrived, since a flooder had to be one of the link's senders. Scenarios now
  have `intrudes`, and `beam_day.py` fails if no hostile frame came.
- I expected to need the tree. Sixteen frames would have cost four nodes each, to guard against what one name does.
- The new fuzz check found that after a false claim, the known start of a partial payload passed for its end. Later capsules of the class
  then failed their digest.
- A capsule was matched to its release by the whole statement, so a copy with another stamp kept genuine capsules out.

## Left out

The step is about 60 bytes over an estimate of its least size, but earlier programs must apply the same log. The segment's digest and root
could be computed by the receiver, which saves 24 bytes, but junk would then cost a tree before its stamp failed.
