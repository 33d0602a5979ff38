# Rollouts in the planner

**Problem.** One statement describes a general release and a staged one. Every device must carry both, and decide alone which to activate. Nothing may
make a revocation slower or dearer, and a fleet with no rollouts must behave as before.

## Where the staged release lives

| Option | Why it lost or won |
|---|---|
| It replaces `newest` on devices in the audience | Adverts, digests and heartbeats read `newest`, so members and others would never look consistent |
| A second class, or a role with its own state | A second floor, and a second order that every revocation must also reach |
| **It is derived from `newest`, and is one more candidate** | It ends when `newest` changes or a root drops it, with nothing to undo. It has no file of its own |

Only the third was built. `Class::judge_rollout` gives a class its *standing* before each plan and at each wake, and `Class::is_eligible` reads that. The
verdict names its release, so it lapses the moment another statement is taken, before the next plan.

| Standing | When | Effect |
|---|---|---|
| none | Outside the audience, or the floor rules it out | It is carried, in the room that is left |
| waiting | Before the date; a later statement is known to exist; or the way back does not fit | It is fetched as the device's own routine need, unless the way back does not fit |
| eligible | Otherwise | It is the best target, and the general release the next best |
| skips the general release | The device runs the same staged bytes; or runs another staged bundle and the new one has had a symbol within 60 s; or has lost its floor | The general release is no target |

A member on an ordinary bundle takes the general release first, unless the staged one is in hand. That is usually the bytes that it has, so it costs one
more run of the check and the hooks. In return heartbeats confirm the device during a long download, and a revocation in the general release is never behind it.

A heartbeat that announces a later version holds the staged release back, since that version may be a halt. So a truck that hears the heartbeat and misses
the statement also misses the date, until its next contact.

## Room and links

Room goes to the ordinary bids, then a member's early bid, then the way back, then what neighbours need of general releases and revocations, then the
staged payloads that are only carried. An early bid is never urgent, although the staged release includes the class's urgent version.

Measured on the core's test rig with 256-byte frames, by `tests/core/rollouts/carrying.rs` with each rule taken out by itself:

| Rule | Case | With | Without |
|---|---|---|---|
| The staged checkpoint is made, even by a device that may never activate it | Bytes on a wire, for an 8 kB step on a 40 kB bundle | 13,826 | 81,196 |
| Other staged payloads wait for the cheapest way | The same | 13,826 | 20,879 |
| The staged release bids early until the general one is active | Bytes of symbols before a 50 kB revocation, beside a rejected 30 kB staged bundle | 50,007 | 80,106 |

The last rule was expected to protect a spent budget's reserve too. The test of that passes without it.

## What went wrong

- **A device could enter a rollout and never leave it.** A patch needs room for two bundles, and a return from the checkpoint needs three. With a cap of two
  and a half, a member took the staged bundle and then had no room for any revocation. It now enters only if the way back fits, and says so if not. That
  test ignores what is held, or an eviction could change its answer and the plan would swing. Another class that grows later can still take the room.
- **Failing closed dropped devices.** A member that heard of a second widening before it got the first took the general bundle. Holding back now applies
  only to bytes that the device has not had.
- **A restart lost an ended rollout's payloads,** since the store gives back only general releases. A repeat after a rotation then cost them again.
- **A job that had been handed out still activated** after a cancellation. It is now dropped if it has not begun. One that is already writing finishes.
- **Wrong guess:** that any staged floor's date proves the time. A thief's heartbeats may have made it pass, so it counts only for the same bundle.

## Limits

- A device that loses its floor and its draw together may take the general release after having had the staged one, which is a lower version.
- A device that leaves a group keeps the staged bundle until the class's next decision, since its version cannot go back.
