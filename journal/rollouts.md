# How a rollout is signed

## The problem

A stage gives a class two current bundles, and a schedule gives it one that is not yet current. Everything else assumes one: an advert lists one version of a class, a
heartbeat confirms one, a beam and a mirror carry one, and a device takes only what is above its floor. Three needs pull against that.

- A new device outside the stage must get the general bundle, and see it confirmed.
- A device of 3f2bd40 must never activate the staged bundle, and must not look broken or keep its neighbours talking.
- A revocation must cancel the rollout for good, across restores, rotations and conflicts.

## The options

Only the last was built. The others were rejected by reading the code and the specification, so they have no measurements.

| Design | Why it lost |
|---|---|
| A separate release with a critical field | 3f2bd40 refuses it and shows `needs_upgrade`. Its adverts then differ from its neighbours' for as long as the stage lasts. Each link would have to carry two newest releases, and a heartbeat two versions. |
| A companion class for the staged bundle | 3f2bd40 would activate it under that name. It takes one of the 64 classes. Cancelling needs two statements, and a hostile relay can withhold one. |
| The general release signed again as a repeat, with the rollout in an optional field | A repeat keeps its decision, so it cannot lead a device back from the staged bundle. The history could not order a widening against a halt. |
| A new decision of the general bundle, with a whole signed statement in an optional field | It needs a second signature and stamp. A relay could send the inner statement alone, so admission would need a rule against that. |
| **A new decision of the general bundle, with the staged bundle's hash, delivery and terms in an optional field** | |

In the chosen design a class still has one newest statement, and one order. Cancellation needs no mechanism, since a later release simply lacks the field. For the same reason a thief's
schedule ends with his key.

## Why the staged release has a version of its own

The floor must record which of the two bundles was active, or a device that lost its data could go back from the staged one. A flag in the floor would have changed its format, and
given two bundles one version, which status, hooks and coverage all take to be impossible. So the staged release's version is the general one's plus 64.

Plus 1 was the first idea. It fails because machines that are cut off from their bucket divide the versions by their remainders after 64, so the next number is another machine's. The price
is that another release can fall between the two versions. [The issuer](rollouts-in-the-issuer.md) must clear the staged version whenever it signs.

## What it costs

- A device outside the stage activates a new version of the same bytes at each widening.
- A device of 3f2bd40 relays the statement, and not the staged payloads.
- A class has one rollout at a time, and a routine release for everyone ends it.

## Wrong guesses

"The history needs no change" was wrong. [The exhaustive check](exploring-rollouts.md) and its author's reading showed that renewals, conflicts and `revoke` must all see the staged release,
since devices have floors there. A thief's rollout even has the honest bundle's hash as its own.

Making every halt urgent was proposed, so that it would beat a promotion by a machine that had not heard of it. It was refused, because an urgent halt could then beat a real revocation
in a conflict, and put the older general bundle back.

The draw and the groups were at first fields of `Config`. That broke the example of 3f2bd40's library, which names every field. They are now in a `Profile`
around it, which `Node::restore_as` takes, and `Daemon::open_in_groups` takes the groups.
