# A device that gives up a revocation says so

## The problem

Two signers of one class revoke without hearing each other, and the later file lacks the earlier revocation. A device must take the later file, since it is a
revocation too. It kept the earlier statement and sent it to the issuer, so it knew what had happened. It still showed `current`, and passed `--max-age`
(`truck_gives_up_a_revocation_and_looks_healthy`). The same followed a plain `issuer revoke` on an issuer that was restored from a snapshot. By parcel, no command
and no status failed (`revoke_after_a_snapshot_undoes_a_revocation`).

## The rule

The class is `disputed`, and `missing_urgent_version` names the revocation. Status, `--max-age`, the API's health and the metrics already read those two.
[`given_up.rs`](../crates/driftcast-core/src/node/class/given_up.rs) has the rule.

It begins only on signed proof that the signer did not know: the release's parents, its blind spots, or the version vector of a delegated class.
A revocation that the device only heard of counts like one that was active, or the verdict would depend on the order of two parcels.

## When it ends

A release names only its parents, so in an undelegated class the second release after the conflict proves nothing either way.

| It ends | Result |
|---|---|
| When the newest release no longer overlooks the revocation, as the report to the issuer does (not built) | The unaware signer's next routine job ends the alarm. |
| Only when a release names the revocation (not built) | A truck that misses that one release is disputed for good. So is one whose revocation the issuer can never hear, as behind a beam. |
| When a heartbeat confirms the active release (not built) | Heartbeats confirm the winner of an open conflict, and a snapshot's issuer confirms anything. |
| **At the next urgent decision that does not itself show ignorance,** or a release that names the revocation, has its bundle, or revokes its key | Chosen. An urgent publication is how an operator vouches for a file everywhere else. |

A plain `issuer revoke` makes the last decision again with a new urgent version. It keeps that decision's date, by which the device tells it from a publication.

The version vectors were the issuer's alone. They moved to the format crate, because a truck that misses the first unaware release has no other proof. The issuer's test
of a vector looked only at the signer of the earlier release. If that release had merely inherited its urgent version, the signer who made the revocation passed for unaware
of it. The test now takes every signer that held that version.

## Saving it

The statement goes at the end of `cache/node.heard`, so the files of earlier releases read as before. Keeping it among the stored releases was not enough: nothing
there says why a statement is kept, and it is dropped at the next activation.

The first build passed both scripts, and lost the alarm at a restart after one more routine release. A second function decided whether the file was still needed,
and knew only of the older records. A test that restarts after every step showed that. Both now ask one function.

The check of real daemons held that a device with the newest version is `current`. It now also takes `disputed`, but only if the device names an urgent publication of which the active one
cannot be shown to have known. Two doctored records test that. Leaving the state `current`, with only a note, would have kept the claim as it was, and would have hidden the fault from anyone who reads only the state.

## The cost

- `issuer settle` signs nothing, so it does not end a device's alarm. The runbook says to publish urgently.
- After a real theft, a plain `revoke` leaves the trucks that ran the thief's urgent bundle disputed until an urgent publication. `--overrule` does not.
- A restored issuer's blind spots last until it hears the revocation or rotates, and so does the alarm.
- A file that does include the other side's revocation raises the alarm too. Devices do not read bundles.

## What the explorer found

The history explorer never let the issuer publish the delegated class, and had no check of a device's health after it left a revocation. Both were added for one experiment, which is not kept: the explorer's
final remedy knows only one signer of that class, and the new check fails on the open bug below.

| Run | Seeds | Trucks that gave up a revocation and looked healthy |
|---|---|---|
| The first rule | about 240, from 82000 | 4 in the delegated class, and 1 with two machines of a bucket |
| The present rule | 400, from 82000 | none in the delegated class, and 2 with two machines of a bucket |

The four had a new root between the issuer's revocation and the delegate's release. The rule had read the vector only for a release whose key was still listed, as the issuer does. But the issuer's
successive keys are one signer, so that limit is needed only for a delegate that was removed. One more seed of the 400 ended early, on a right refusal that the explorer does not expect.

The unchanged explorer failed 4 of 500 fresh seeds, from 81000. All four fail on 0.2.0 too. In each, an issuer that was rebuilt from an old trust file needs more than one publication to end every alarm. None lost a revocation in silence.

## Why classes keep several signers

One signer for each class in an epoch would end the delegate's half of this, and the vectors with it. It would not end the other half, since a snapshot and a machine without
its bucket sign with the issuer's own key. It would also take from the issuer the power to revoke in a delegated class without the offline root key.

## Two machines of a bucket

In an undelegated class, a second urgent release by a machine that still had not heard ended the alarm, and a truck that missed the first never raised it
(`busy_colleague_buries_an_outage_revocation`). The issuer reported the conflict once the two sides met. Three ways out were weighed on paper:

| Way | Why not |
|---|---|
| The device keeps the alarm along an unbroken chain of unaware releases | It helps only a truck that misses none. Nodes pass a revocation on only while the newest release overlooks it, so the issuer might never hear it, and no publication would end the alarm. |
| A machine without its bucket signs a blind spot | It covers only that machine's releases, and each outage adds ten bytes to every later release of the epoch. |
| The vector counts each machine of a bucket as a signer | It would be exact, at about six bytes a release for each machine that may sign alone. Releases would have to name their machine, and every release of an ordinary fleet would grow. |

A device cannot mend this alone. When B's second release reaches a truck that missed the first, its parent is above A's revocation and unknown to the truck.
That is just how it looks when B did hear. A truck that waited for proof of knowledge would be disputed whenever it missed a release after a revocation.

### Two prototypes

Neither adds a byte until there is an outage or a silence, and neither waits for a roll call. Neither is kept.

- **Spots.** An urgent release gets a blind spot if its machine is cut off, or if a standby has not answered the last call. It is `Sight::Unheard` with one more cause.
- **Marks.** A revocation that is signed without the bucket carries a mark, and a release hands on the marks of all its parents. A later release of the epoch that lacks the mark,
  and does not name the revocation, was signed without word of it. The mark was a blind spot one version wide. That holds no version, and 0.2.0 hands it on unawares.

Each story ran once with the real program and a mock of S3. Unless the row says otherwise, A revokes alone, B revokes twice, and the truck takes A's release and B's last by parcel.

| Story | Before | Spots | Marks |
|---|---|---|---|
| As in the script, where no daemon runs | silent loss | alarm | alarm |
| B revokes three times, and the truck takes each | silent loss | alarm | alarm |
| Both daemons run, and B revokes seconds after the cut | silent loss | **silent loss** | alarm |
| Nine urgent releases came first, beside a standby without a daemon | silent loss | **silent loss** | alarm |
| A is off the roll | silent loss | **silent loss** | alarm |
| B runs 0.2.0 | silent loss | **silent loss** | alarm |
| The other way round: the truck has B's revocation, and A revokes twice alone | silent loss | alarm | **silent loss** |
| The machines meet, and B publishes both changes. One truck takes that, and another only the next release | healthy | healthy | healthy |
| The same, but B runs 0.2.0 | healthy | healthy | **false alarm** on the second truck |
| An outage without a conflict, and then two releases by 0.2.0 | healthy | healthy | healthy |
| A never returns and is dismissed. B publishes both changes, and then once more. The truck sends nothing back | healthy | **false alarm** | **false alarm** |

A device of 0.2.0 took the last release of the outage without a conflict under both.

Spots would pass the script and leave the bug. They pass it only because its standby has no daemon, and so is always silent. A live standby that answered the last call looks present until the next,
up to a minute later, and to ask again is to make a revocation wait. A class also keeps only its eight oldest spots, so a long silence uses them up until the next rotation, along with the room that a restore needs.

Marks find the loss, because the machine that is cut off is the one that knows it. But 0.2.0 keeps only what is common to both sides when it joins them, which drops the mark. Its next release then looks
like one by a machine that never heard. The second truck was still disputed after two urgent publications, which breaks the runbook's remedy in a fleet that is half upgraded.

### A vector without names

The plan after those two was to build both, with a flag for programs that hand marks on, and a rule for `issuer dismiss`. That was six parts, and relays could not have judged a mark from a statement's head.
We went back to the third way above instead, which had been dropped because releases would have to name their machine. They need not. **A version already shows where it was signed:** even counters through the bucket, and
one odd remainder of 64 for each machine that is cut off. Within such a *lane*, each revocation knew of those before it.

So a release lists the highest urgent version that it knows in each lane ([`known_urgent.rs`](../crates/driftcast-format/src/statement/known_urgent.rs)). It takes that from its parents' statements, and the catalog gains nothing.

- **It is one more case of `Place::overlooks`.** That function needs only an urgent version, which a head has. The device's alarm, the relays' choice of what to pass on and the issuer's search for hidden conflicts all call it, so none of them changed.
- **It cannot raise a false alarm.** The list only bounds what the signer knew, however the versions were given out. A parent without a list, as from 0.2.0 or from before `issuer move`, is taken to have known everything up to its own urgent version.
  So a machine of 0.2.0 hides a loss as it always did, and nothing depends on the fleet's oldest program.
- **It removed `note_unread`.** A restored machine now tells another's revocation from its own by the lane, [at once](bugs/doubted-machine-replaces-an-overheard-revocation.md).
- **It crosses rotations,** unlike a blind spot. Otherwise a rotation during the outage would bury the revocation.

| Story | With the vector | Test |
|---|---|---|
| A revokes alone, and B ten times. One truck takes each, and one only the last | alarm on both | `tests/issuer/outages.rs` |
| The other way round; both are cut off; B rotates first | alarm on both | the same |
| 8 seeds of 30 revocations on three machines, each cut off at random | for all 3,480 pairs, the later overlooks the earlier exactly if its machine had not met it | the same |
| The machines meet, and B publishes both changes and then once more, with either program | healthy | the same, and `dispute_over_an_outage_ends_only_when_answered` |
| A never returns | alarm until `--overrule` | both |
| B runs 0.2.0 during the outage | silent loss, by reading | |

Nobody on the roll, and no daemon, takes part in any of these, so the rows in which spots failed need no test of their own.

**The cost.** A release from a bucket grows by 3 bytes, and by about 6 for each lane that has had a revocation, up to eight. Beyond that the longest silent pass for heard. A directory's releases do not change.
A panel's class has no list, since an approver of 0.2.0 refuses a field that it cannot show.

**An exact alarm needs an exact end.** If a revocation never reaches the bucket, nothing else ends the truck's alarm, which is true for as long as it lasts. Three ends were weighed.

| It ends | Why, or why not |
|---|---|
| At the first urgent release after `issuer dismiss` | It needs a record for each class, misses runners, and lets a service's next revocation end the alarm with nobody watching. |
| At a release with `--unheard` | Scripts pass that flag so that nothing is ever refused. They would switch the protection off. |
| **At a release with `--overrule`** | Chosen. The operator vouches for one file, and no state is kept. |

The history explorer showed this at once: in 2 of its 300 seeds, and in one fixed story, a machine lost its outage's release and the operator's one urgent publication no longer ended every alarm. One of the seeds had a routine release,
and there the new rule was needlessly wide, so it now covers only revocations. For the others the explorer's operator adds `--overrule`, and only in a class with a revocation that was signed without the bucket and is not in the log. So does the operator in the check of real daemons,
as a second reader pointed out that it would otherwise fail by chance.

Of 700 histories from seed 81000, one then failed, and it fails without this change too. In 81687 a copy of another machine replaces one that has signed a routine release in an outage. A plain urgent publication leaves that conflict open,
as it must beside a machine that may yet return, and the explorer's operator does not go on to `issuer settle`, which the status offers.

**A port.** `an_unreadable_page_only_puts_off_the_alarm_...` required that a revocation from an outage raise no alarm while the log's pages cannot be read. The statements now prove it without any page. The test asks for the alarm at once, and tells its old story with a routine release.

### What is left

- Two machines [that share a lane](roll-call.md#what-no-design-can-fix) look like one. A truck is disputed if it sees the first unaware release, even one with the same version, but not after a second.
- A whole-disk snapshot forks a lane without knowing it, so the same holds there. A lane for each boot would end that, but versions have no room for it.
