# Taking back the checkers' excuses

## The problem

While the issuer and the store learned to fail closed, both checkers gained excuses that were wider than the manual's rules. A check that passes
says nothing about a fault which it excuses. A model that had written none of them narrowed each to the rule.

| Checker | The excuse | The rule now |
|---|---|---|
| Histories | Any revocation of keys may displace an urgent release | Only the thief's, or with `--overrule`. A device must report what a plain `revoke` displaced |
| | Whatever a revocation repeats is right | It keeps its bundle and date, and without `--overrule` its issuer knows of nothing that replaced it |
| | A job may replace any decision that was made again | Only if its machine knew the original when the job began |
| | A suspected theft waives agreement | The version was signed elsewhere, and a device may differ only by having it |
| | Late conflicts are settled, or all is published again | Each first remedy must be on every device, unless an urgent release that is dated after it has won |
| | Every floor is read as its daemon reads it, and an old one is believed | Only a makeshift floor, and only old blocks. No active class may vanish otherwise |
| | Any job may be refused as unsure | The oracle keeps each record's mishaps, rotations and reviews, and a refusal needs its own cause |
| Real daemons | `init` follows a lost floor at once, as more damage | It comes later, and only if status asks. Until then only a start may withdraw a bundle |
| | Any damage explains any of three refusals | Each needs its own cause, and a lost floor must bring one |
| | A drill clears doubt with an urgent release | It tries a routine one first, and the doubt must end |
| | A release that is only "saved" counts as a success | It needs 30 s and a cause, and a machine that is cut off must not succeed |

## What they found

- [After a plain `revoke`, a class's first job undid a revocation.](bugs/plain-revoke-let-a-first-job-undo-a-revocation.md)
- [A copied floor vouched for a bucket.](bugs/copied-floor-vouched-for-a-bucket.md)

## Broken on purpose

Each fault was put into the product for one run. "Seed" is the first history from 0 that failed; the earlier explorer passed all seeds up to it.

| The product | Caught by |
|---|---|
| suspects its own release | seed 1 |
| refuses a job after any rotation | seed 4, and `publications_stand` |
| signs again what may be superseded | seed 6 |
| takes a wiped device's floor for makeshift | seed 7 |
| believes a copied floor beside a bucket | seed 7, and `jobs_wait_for_review` |
| believes a device's copied floor | seed 18, and `never_backward` |
| takes jobs after a restore | `jobs_wait_for_review` |
| keeps its floor makeshift after `init` | `atomic_and_durable` |
| gives up on a neighbour at once | `honest_delivery` |
| lets a job undo a decision that a revocation of keys made again | a story in `histories.rs` |
| lets an earlier epoch's release beat the remedy | likewise |
| believes a makeshift floor | likewise, and none of 251 seeds |
| has a plain `revoke` displace a release unreported | likewise, and none of 251 seeds |

Random histories seldom reach those last two. My first check of the report asked the device for the wrong list, and only its story showed that.

## A rule that contradicted another

`revoke` signs each class again as urgent. An issuer that is rebuilt then refuses routine releases, and names that version. `jobs_wait_for_review` demanded the refusal, and
`publications_stand` forbade it. It is now allowed exactly where it is demanded, and a second reader checked that. Of 34 complaints in two records, one is left.
All 60 doctored records are still caught.
