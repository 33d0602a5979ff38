# Splitting a node's state

## The problem

`State` held everything that a node knew apart from its links. A design review counted 23 fields, 22 of them public, and
60 methods in 8 files. By the time of this change it had 73 methods in 9 files. Any of them could reach any other, so the
files were short but none could be read alone. Three things followed from that:

- One `alarm` was merged by hand, by calls to `set_alarm` in seven files. It never said why it was set.
- The plan was made and carried out by methods of one type, so nothing showed which of them changed anything.
- Three counters steered behaviour. `solves` was a solve's ticket, `statements_accepted` told whether a frame had brought
  something urgent, and `damaged_files` made the issuer import its payloads again.

## Options

Only the last was built. This is a change of form, so there were no figures to compare.

| Option | Judgement |
|---|---|
| Keep `State`, and move its files into folders | The cycle stays |
| Each part returns a list of effects, which `State` applies | The cleanest, but admission reads what it has just changed: a root in one part of a frame decides the release in the next. It would also allocate on the path that junk takes |
| Each part is generic over a trait that `State` implements | The cycle is hidden and not removed, and the borrow checker cannot see that the fields are disjoint |
| **Each part borrows what it needs, and writes to one `Agenda`** | A signature shows what a part reads and what it changes. Jobs are queued in the same order as before, so the change can be checked byte for byte |

## What it is now

The split is commit 4aeca2d. It added about 370 lines, most of them signatures, imports and comments.

| Part | Uses | Lines |
|---|---|---|
| `timers` | none of these | 72 |
| `agenda` | `timers` | 63 |
| `files`, `payloads` | `agenda`, `timers` | 128, 210 |
| `plan/` | `payloads`, read-only, and one constant of `timers` | 638 |
| `admission/` | `payloads`, read-only, `files`, `agenda`, `timers` | 524 |
| `state/` | all of them | 802 |

`State` has 12 fields, 4 of them public, and 43 methods, all under `state/`. The plan is a function of `plan::Inputs`,
which holds only shared references. Whose turn it is at a contested class's room is a pure function too, and
`state/replan.rs` stores its answer.

Tickets now come from `Payloads`. A frame is urgent by the statements that it added to the agenda. The issuer watches
`Node::payload_losses`, which moves only when a payload is given up.

## How it was checked

The simulator wrote the same `events.jsonl`, byte for byte, before and after, on seed 1 of six scenarios:

| Scenario | What it exercises |
|---|---|
| `flood` | junk, forged releases and replays |
| `pass-patch`, `stranded` | patches, routes and checkpoints |
| `sat-patch` | the carousel and the listener |
| `day`, at scale 0.02 for 2 hours | every kind of link, hostile trucks, power cuts and the half-hourly check of files |
| `churn`, cut to 6 active trucks and 9 bundles, with a 36 MB cap and one class urgent | a cap that is too small |

None of them has a disk that fails. Those paths rest on the tests of the core, the store and the issuer.

Two things could differ in other runs, and both are intended:

- The old alarm could only be brought forward, so a deadline that was cancelled still woke the node once, with nothing to
  do. The table forgets it. That happens when a contested turn ends early, and after `flush` or `scrub`.
- The issuer no longer imports everything again when its node finds a damaged journal, which it did not supply.

## What is left

- The data types below the parts still refer to each other: `class` owns a `history`, which uses `library`, which reads a
  `class`; and a partial payload makes the jobs that read its journal.
- `plan_is_stale` is still set by hand wherever an input of the plan changes. Comparing the inputs instead would cost a
  pass over the catalog for each frame.
- The plan has no unit tests of its own, though it can now be called without a node.

## Names

The private words were then replaced, one commit each. Four of the scenarios above (all but `sat-patch` and `churn`) gave
the same record before and after. Stored files and test vectors keep the word `crown`.

| Was | Is |
|---|---|
| `Sheaf`, `kin` | `Subtree`, `covering_span` |
| `Crown` | `MerkleCap` |
| `Gather`, `Stock`, `Intake` | `PartialPayload`, `PayloadState`, `InsertResult` |
| `Sieve` | `RankTracker` |
| `Gate` | `VerifyLimiter` |
| `Spool` | `ProofPlanner` |
| a link's `Feed` | `SymbolSource` |

## One role for each statement

Admission had grown six exceptions to "only news gets in": rivals, orphans, objections, donors, shortcuts and twin roots. Screening, accepting and pruning each listed them, in different orders.
Step 1 now gives a head one `Role`, and the later steps match on it. Pruning shares the part that follows from the catalog alone. It must stay more lenient than step 1, since a release that
has no turn now may have one when its last piece comes. Parcels and mirrors keep their own rule for donors, because they need not wait for a transfer to stall.
