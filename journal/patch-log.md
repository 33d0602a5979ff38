# One patch log, in place of chains or a cumulative patch

The layout at the end of this entry has been replaced: see [one-stream.md](one-stream.md). The example that it names is
in commit `5574b7b`.

## The problem

A change to a list costs a few hundred bytes as a patch, and 10 s of satellite carries about 4 KB. But trucks lag by
different numbers of versions, the issuer never knows by how many, and the beam has no return path. Whatever the beam
carries must be useful to a truck one version behind and to one that is ten behind.

## The options

- **Chains.** The last 1, 4 and 16 steps, and all steps since the checkpoint, each a payload of its own. A device
  fetches the shortest that reaches back to what it holds.
- **One cumulative patch** from the checkpoint, as in delta CRLs. Every device fetches the same payload.
- **One log with known symbols** (chosen). Steps are appended to one byte string. A device already holds it up to its
  own version, gives those bytes to the decoder as source symbols, and needs only as many repair symbols as it lacks.

`crates/driftcast-issuer/examples/log_designs.rs` builds all three with the product's differ and coder at an MTU of
200, and applies every patch. The log's figures come from real releases. Unpack `testdata/histories` so that each
folder holds only its `v*.json`, then:

    cargo run --release -p driftcast-issuer --example log_designs -- cisa-kev uefi-dbx

The table gives mean symbol bytes needed, without proofs or headers. "Direct" is a patch made for that one device,
which no broadcast can offer.

| history | lag | one log | chains | cumulative | direct |
|---|---|---|---|---|---|
| cisa-kev, 12 versions | 1 | 320 | **283** | 1,460 | 283 |
| | 2 | **600** | 1,086 | 1,596 | 541 |
| | 5 | **1,531** | 2,386 | 1,932 | 1,319 |
| | 11 | 3,139 | 3,114 | **2,520** | 2,520 |
| uefi-dbx, 12 versions | 1 | 287 | **239** | 1,251 | 239 |
| | 2 | **569** | 975 | 1,374 | 510 |
| | 5 | **1,195** | 1,782 | 1,625 | 1,068 |
| | 11 | 2,666 | 2,640 | **2,380** | 2,380 |
| 8 MB of ids, 20 changed, 41 versions | 1 | 501 | **416** | 7,547 | 416 |
| | 2 | **892** | 1,630 | 7,730 | 801 |
| | 5 | **2,145** | 5,890 | 8,276 | 1,925 |
| | 11 | **4,669** | 6,445 | 9,360 | 4,136 |
| | 17 | **7,139** | 11,845 | 10,439 | 6,330 |

A 400 KB list gives much the same as the 8 MB one.

## Why the log

It is within 25% of the direct patch at every lag, and it is one stream. The table flatters chains, as it assumes that
the beam carries only the chain that this truck wants. A beam that serves lags up to 16 carries three, so with equal
shares each truck waits for three times the bytes shown: 1,248 B at lag 1 on the ids, against the log's 501 B.

The log loses in two places. At lag 1 it needs 13-20% more than a lone patch, because a symbol that the device knows
only in part counts as missing. And for a truck as old as the checkpoint, one cumulative patch is 11-20% smaller than
the steps. But the cumulative patch makes the commonest truck, one version behind, pay 4 to 15 times as much, and that
grows until the next checkpoint. The comparison keeps one checkpoint throughout; more frequent ones would shrink the
cumulative patch, at the price of a whole download for every truck that misses one.

Chains and the cumulative patch were measured in bytes only. A release cannot express them, so neither ran in the
simulator.

## Where the log is cut

`layout.rs` has the rules. The thresholds are reasoned, not swept.

- The last segment changes with every release, so it is kept under 8 KB or 24 steps. When it fills, its *older* half
  is sealed. Sealing all of it would leave the next release with one step in the open segment, and a truck two behind
  would need a second stream.
- Each segment costs about 30 B in every release statement, so sealed ones merge up to 128 KB. After 40 steps of the
  id lists a release names two.
- A new checkpoint comes when the steps since the last pass an eighth of it. Older steps stay while they are cheaper
  than the checkpoint, so a new checkpoint costs a lagging truck nothing.
- A patch of 80% of the whole or more is not sent. The log restarts one byte further on, where no device can be.

## After a restore

A restored issuer may have forgotten steps, and must not use their positions again. It used to start the log afresh far along, so after a
lost floor an urgent rollback cost every device the whole bundle, which was 8 MB in one test. But a log may have gaps, as it does after a step
is undone. The issuer now keeps the log that it has, and puts the next step at that far position. A device at a known version patches:
in `tests/issuer/gaps.rs` the rollback of a 400 KB list is under 300 bytes. A device at a forgotten version lies in the gap, and fetches
the checkpoint and the steps. Those can be a third more than a fresh checkpoint, but it usually holds the checkpoint already.
An issuer that has lost the class's files, or has heard a later release than its own, still starts afresh.

## A wrong guess

We took steps to be nearly free to apply, so the first version (`bac6231`) kept no bundle: it rebuilt the previous one
from the checkpoint at each publication, replayed everything again before signing, and allowed 256 steps between
checkpoints. A test file whose longest case publishes a 40 KB list 90 times took 43 s, and a profile of that case put
over 80% in the differ's literal model, which studies the old version for each step.

The issuer now keeps each class's bundle and replays only the new step, having checked that the checkpoint and the
earlier steps are the very bytes that it replayed before. A new device pays the same price for each step, so the limit
fell to 64 steps.
