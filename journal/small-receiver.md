# A receiver for microcontrollers

## The problem

The smallest device was Linux with 32 MB, and a yard's sensor is a Cortex-M4 with 256 kB. The aim was a 50 kB bundle and its patches, in frames of 200 bytes at 20% loss, within 64 kB of
RAM and 192 kB of code, and at most 1.15 times the frames that a daemon needs. A second implementation of the rules was ruled out, since a rule that is written twice gets fixed once.

## Sharing the rules

`driftcast-base` and `driftcast-format` got a feature `std`. Without it they keep the statements, the proofs and the framing. Four things had to be cut loose first:

| What | From | Why |
|---|---|---|
| `Framed` | `wire::Part` | The parser of frames also decoded hints, shards and slices, which bring in RaptorQ's algebra |
| `ProofChecker` | `Tree` | The tree keeps every node that it has seen, which is up to 130 kB for one payload |
| `HeardRecord`, `GivenUp` | the node's `Class` | They decide when a lookup may say "clear" |
| The crate `driftcast-list` | `driftcast-patch` | Ids, records and the rule of lookups, without zstd |

The receiver has its own versions of three things that are not rules: multiplying in GF(256), whose library has a table of 64 kB; applying two forms of patch from flash; and choosing
which head is worth a signature check. It needs an allocator, since the shared statements do.

A chain of roots grows for ever, so `RecentTrust` keeps its last 2,560 bytes. A stored release whose root has gone cannot be checked again. It is opened all the same, since it is not
upheld and can only act as a floor.

The same change made `Release::open` and its siblings take a `Checked`, which only a `Trust` makes. Before, a comment asked callers to check the signature first.

## What the issuer sends

Each form below is one that 0.2.0 already reads, so the mark is an optional field and relays need no change.

| Choice | Instead of | Reason, by arithmetic unless it has a figure |
|---|---|---|
| The linear code for every payload | RaptorQ for tiny checkpoints and sealed segments | One decoder |
| A stored checkpoint | zstd, LZMA or PPMd | Their windows and models take 64 kB or more. It doubles the frames for hexadecimal text: 453 against 229 |
| Form 7 with stored columns and no fixes | Form 3 with stored literals, the first idea | Form 3's model of steps alone takes 16 kB. Form 7 is three varints for each edit |
| A checkpoint apart from one segment of 16 kB at most | The checkpoint in front of the stream | 128 kB in one payload is 780 unknowns, whose rows take 435 kB of flash and eight times the work |
| No capsule, rider or fountain on a beam | Teaching them to the receiver | 5 kB of code are left. This and the plainer patch cost 15.5 frames against 9.1 for 20 ids |

The last was not optional. With capsules on the beam, a revocation of 20 ids did not reach the receiver in two minutes, while the daemon beside it got it: the capsule
takes nearly all of the plain lane's share.

A file that is too long is refused. A list is not, since its changes have been acknowledged and must reach the trucks. It keeps its mark, travels in the usual forms, and small devices
fail closed. Its urgent file is trimmed at 24 kB, where 8,192 ids would be 140 kB.

## The decoder

50 kB is 298 symbols, and their matrix with its sums is 139 kB. NOR flash cannot be changed in place, so Gauss-Jordan elimination, which rewrites every row for each pivot, is out. Each symbol is
instead reduced by the rows before it and written once. Rows are then triangular, and take 95 kB.

- The pivots go from the last unknown to the first. Substituting back then gives the payload from its start, so that is an appended file too.
- A symbol whose next pivot is zero is dropped. That costs one in 256, and saves a table of pivots and any row whose place is not known in advance.
- A row has a checksum, and nothing else records progress. So a symbol costs one write, and no record.
- After a restart, the words behind the last row may look erased and be half programmed. The last block's rows are therefore copied to a fresh block. Skipping a slot
  fails if two cuts in a row leave no trace, and starting a new block at each restart would use 80 blocks for a sensor that wakes for five frames.

A symbol takes 650,000 instructions on average, for about 55,000 bytes of rows: 12 a byte, with the copy from flash. A table lookup and an exclusive or need about 5. A frame lasts 400 ms
at 4 kbit/s and the worst symbol 17 ms, so this was left alone.

Steps are composed as a list of pieces, and the bundle is written once. Applying 90 small steps one by one would erase 90 bundles' worth of flash.

## Flash

One record has the roots, the floors, what was heard and each file's blocks. It is written whole, twice, into a ring. Appending to a log would erase less, but needs a rule for the torn end, and
files erase more than records do anyway. With a sixth of the blocks for records, 180 releases erased each block 19 times on average and 22 at most.

- The second copy is what keeps a decayed record from lowering the floor. With one copy, decay and a torn write look the same.
- At first, two decayed copies made the receiver believe the record before. The copy now has a mark under its header's own checksum. It is begun only once the first is whole, so such a header above every
  intact record proves a loss. Counting two bad headers with one number was rejected, since two failed attempts can leave that too, and a false alarm stops the device.
- A statement inside a record is a thief's bytes, and could hold a whole record with a root of the thief's, placed at a block's start. So each further block starts with a zero.

The test cuts the power in each of a story's 262 writes and erasures, and again during the recovery. Its chip leaves the failed bytes untouched, whole, begun or random, and panics if a byte is written twice.

## Code size

| Change | Bytes of code and constants |
|---|---|
| The first build, optimised for size (`s`) | 278,700 |
| Level `z`, the compact SHA-2, and one function that opens or enrols. Two functions took the flash as `F` and as `&mut F`, so all code for flash was there twice | 205,800 |
| `serde-json-core` for `serde_json`, with level 2 for the curve and the hashes | 202,800 |
| The curve at `s`; a sorted vector for a statement's fields, and no sets in checking a root | 181,500 |

These were not measured one by one. The largest single item was the unrolled SHA-512, at 26,600 bytes against 1,000. About 10 kB is still the printing of floating-point numbers, which serde's errors bring in.

## Results

| | Aim | Measured |
|---|---|---|
| Code | 192 kB | 187 kB, after the fixes below |
| RAM | 64 kB | 64 kB reserved; 17 kB of stack and 29 kB of heap used, or 39 kB with roots of the greatest length |
| Frames, over a daemon's for the same class | 1.15 | 1.01 for 50 kB, and 1.00 for 1, 20 and 100 ids, as means of 20 runs. The worst single run was 1.04. With an earlier scheduler of the beam, one was 1.47 |
| Frames, over a daemon's for a class without the mark | | 2.0, 1.2, 1.7 and 2.6 |

A dropped symbol is one known cause of a worse run, since the next may be a cycle away. The worst run was not traced.

The first tests found one wrong guess: a beam sends no symbol for an empty bundle, so the receiver waited for ever for a checkpoint of one byte.

A model that had written none of it then found [a wrong "clear"](bugs/small-receiver-cleared-ids-behind-an-unreadable-root.md), [a forgotten rival](bugs/small-receiver-forgot-a-rival-revocation.md),
stalls [at a worn block](bugs/one-worn-block-stopped-a-small-receiver.md) and [under replayed anchors](bugs/replayed-anchors-stalled-a-small-receiver.md), and
[a heap that long roots exhausted](bugs/long-roots-exhausted-a-small-receivers-heap.md). None lay in a shared rule.

## Left undone

No real board has run it, so the times of a real flash are not measured. The heap's bound is by limits on each statement and by the runs above, and is not proved for everything that a stolen key could sign.
There is no in-between release, and no reuse of an earlier stream's symbols.
