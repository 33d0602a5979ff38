# A list's log, and who signs it

## The problem

Revocations come one at a time from several services. With a file, five services that each read, added and published lost 5 of 15 acknowledged ids, and under a lock the
last of fifty waited 77 s. A release cannot be the acknowledgement, since its stamp takes half a second of hashing and a bucket's head takes one writer at a time.
So a change is first made durable in a log, and is signed later. [lists-on-devices.md](lists-on-devices.md) has the two files that are signed.

## The log is a set

Only the last of these was built. The others fell to the case in the right column.

| Option | Why not |
|---|---|
| One numbered sequence, with each slot taken by a conditional write | Two busy machines race for every slot. A machine without the bucket has no number, and a restored bucket gives numbers out again |
| A timestamp on each change, and the latest wins | A slow clock lets a removal undo a later addition |
| A counter for each id | A cut-off machine's addition can get a lower count than the one that the remover saw |
| A tag for each id, as its `ETag` | A removal of 100,000 ids would need 100,000 tags |
| A graph of batches, whose heads are the state | Telling whether an old state includes an addition takes a walk |
| A set of batches in streams, and a state is the last stamp of each stream | Chosen |

A stream belongs to a machine and a slot, and a process locks a slot for one write. One stream for each process would make the state's tag grow with every command. One for each
machine would let a paused command stop the daemon. A batch is known by its checksum, so a cloned or restored machine that writes a stream twice loses nothing.

The directory, the spare and the bucket each hold the set in any number of files. Mending is the same everywhere: save the batches that a place lacks. So is packing: save one file, and then remove its parts.
Nothing is ever dropped, since the log must say who made each change. [That has a price](#what-is-left).

**Objects in the bucket are signed with a release key.** The first design had no signature. Whoever could write to the bucket could then have had any removal signed, which is more than the threat model gives him.
The signature is on the object and not on the batch, so that after a revocation of keys each machine can upload what it has under the new key.

## A signer has no memory

The state says which batches each signed file covers, by the file's hash. A round edits the file that has won, and commits only if nothing came in between. That one rule serves for two active machines, a killed
signer, a rotation and a conflict: whatever the winner does not cover is signed again. A comparison of the whole list with the log was the first idea. It costs a second for a million ids,
and would remove every id that the signer had not downloaded yet. It now runs only after a revocation of keys or a loss.

A coverage has a count and a sum beside each stream's last stamp. With the stamp alone, a restored machine's new batches would pass for covering the ones that it had forgotten.

## What was wrong at first

| Guess | What showed it | Now |
|---|---|---|
| A machine without the bucket can sign a base | A truck went from listed to a confirmed clear, since no device notices a routine release that lacks another's additions (`outage_base_clears_a_listed_id`) | It signs only the urgent part, for which a device does notice. Up to 2,000 other additions ride there, and more get [a base after all](#a-mass-revocation-without-the-bucket) |
| A restored issuer's urgent part will be disputed | Only a bucket's releases say what their signer knew (`restored_issuer_clears_a_forgotten_addition`) | It takes the ids back from its relay. If it cannot, its file needs a base that does not exist yet |
| An urgent file that cannot be read had only urgent additions | One that rode there during an outage went from listed to clear (`flapping_bucket_clears_a_carried_addition`) | Its stand-in gets every addition that the base lacks, or needs a later base |
| A base that is made afresh needs no additions | The explorer: the old urgent file cleared an id that the lost base had listed again | It is given every listed id |
| The two parts can be committed independently | An addition that changed nothing was covered while an urgent removal was being stamped | A release that clears an id fails if the base's coverage has moved, and the reverse |
| A signer that lacks changes can only miss additions | The explorer: it listed again an id whose removal was covered already | Its file is marked, and the next signer without a doubt compares it with the log |
| A change that failed may be signed from one copy | The explorer: a restore then took a signed change from the log | Both folders are mended before a round |
| The fuller count of a stream is the right one | A test: new batches outnumbered the lost ones, and hid the loss | A stream with a loss keeps its old count |

The explorer is `tests/issuer/lists/explorer.rs`. It runs two processes on each of two machines with power cuts, kills, failing disks, restores, outages and clocks that disagree. Its steps do not overlap,
so the race was found by a model that read the code.

## A mass revocation without the bucket

An addition must be signed without the bucket, however many there are. But a base that is signed apart lacks the other machines' additions, and a device must never go from "listed" to "clear" by it.
Only the last option was built. The figures are arithmetic.

| Option | Why not |
|---|---|
| Carry every addition in the urgent part | 100,000 ids are 1.5 MB, so each later urgent addition waits at least 50 minutes on a beam |
| A third class for them | Two machines that are both cut off still replace each other's, and every reader of lists needs a third file |
| Sign the base as urgent, since devices notice those | That shows only that it was replaced, and not what it replaced. A truck on a beam could also call no id clear for hours |
| Give that base a version just above its parent's, so that it loses | There may be no room below the next base of the bucket |
| Mark it, and call no id clear by it | One machine that works alone through an outage would stop every fuel pump |
| **Count each base as a revocation in the version vector that releases already have** | It costs each base of a bucket six bytes for each machine that has ever signed one apart, and six more |

A device compares the vector of the base that it activates with the base that it had, and saves a loss as it does a given-up revocation. So an outage in which one machine takes the changes costs nothing.
If two sign bases apart, a device lists the ids of the later one, and cannot tell of others until the machines have met. No design that keeps one file can list both.

The urgent part still carries the first 2,000, since that works on a machine which lacks the base's file. A base that is signed apart gets the lowest possible mark, and its urgent file drops nothing.
Otherwise one side's urgent file could take the other's base for one that has what it dropped.

## Two machines that are apart

The program's test of two machines hung once in 18 runs on an overloaded core. The cut-off machine had signed an urgent addition, and the other signed one a moment later. A device has one urgent file, so it took
the later one, and never listed the first id during the outage. Any fleet with two machines behind a load balancer would have enforced only half of its additions then.

| Option | Why not |
|---|---|
| The displaced machine signs its own file again | The other's ids are then missing, and two cut-off machines would take turns for ever |
| It records the other's ids in its log | A thief's ids would outlive the revocation of his key |
| It names the other's release as a parent, so that devices call ids clear again | The doubt that holds removals back rests on that release being unreplaced, and so does the alarm of a theft |
| **It lists both machines' ids in its file, and nowhere else** | Devices list every urgent addition, and still cannot tell of other ids |

A machine signs again only if the winner provably overlooks its release and lacks one of its ids. Without the first condition, it would undo a removal that the other has rightly made since.
It takes the other's ids even if its own log has removed them, or two machines that had each removed one would never stop. A displaced id is missing for about five seconds.

The script for this found two more faults:

- A machine that could not read a rival's file signed an urgent file that needed a later base, and that base waited for the routine batch. In 3 runs of 9 no id was clear for that long. The base is now due at once.
- A machine could answer with 200 before the bucket had what it signed during the outage. If it was lost just then, the list needed `list resume`. It now hands those releases over first.

## Pacing

An urgent change is signed at once unless the last urgent release is under a second old. The machine that took a change signs it, and another does so three seconds later, so there is no leader to elect.
Urgent and routine rounds have a thread each. A list's release skips the second of sleep that dates a file's, since it names exactly what it replaces.

A crash between a bulk base and the urgent notice after it loses the notice until the next urgent change. Devices then lack only the hint `behind`.

## Measurements

`cargo bench -p driftcast --bench binaries -- changes` made these in one run, on a quiet EPYC host with ext4, without link-time optimisation. Each server had eight cores, and the list had a million ids.

| | Driftcast | etcd 3.4.16, one member, by gRPC |
|---|---|---|
| Durable changes a second from 64 clients | 25,300 | 33,600 |
| From 256 | 76,200 | 35,600 |
| From 1,024 | 128,700 | 33,400 |

With few clients the rate is set by the syncs. A client waits for the group before its own and then for its own, so 25,300 a second means a group every 1.3 ms. We sync two growing files, and etcd one whose room is allocated
beforehand. Having each group wait up to half a sync for the clients that were just answered should have merged the two. It gave 25,300 and 26,600 a second, so it was taken out again.
A script that only writes and syncs took about 0.17 ms for one file with its room allocated, 0.26 for one that grows, and 0.58 for two that grow, of which some is the start of a thread. So the second copy doubles the wait for the disk, and allocating room would save a fifth of it.
That is under half of a group's 1.3 ms. The rest was not traced: it includes taking a lock, listing the folder, and answering 32 clients. The second copy is what outlives a restore, so it stays. With many clients etcd is at its limit, while one sync of ours serves hundreds.

At 1,000 changes a second, an acknowledgement took 1.2 ms at the median and 10 ms at the 99th percentile. On two machines with SeaweedFS it took 21 and 64 ms, of which up to 20 ms is the gap that makes uploads share a request.

From the acknowledgement to "listed" took 0.12 s at the median, 0.23 s on two cores, and 0.18 s with a bucket. The time of a stamp is a matter of chance, so the worst of 15 on two cores was 1.3 s.

On a host that was loaded several times over, the same benchmark gave 53 ms in a directory, and 3.8 s on two machines, where SeaweedFS had four of the shared cores and the clients fell behind. Its medians to "listed" were 0.8 to 2 s.
No optimisation was tried, so there is no figure for each part of the design by itself.

## What is left

**The log is never shortened.** 50,000 requests of one id each took 78 bytes apiece on disk and 760 in the daemon, and a command then needed 0.17 s of a development build's time. The figures for a year are those, multiplied.
Dropping batches from one place does nothing, since any other machine puts them back, and a coverage counts every batch. It needs a signed cut that all machines accept, with a snapshot that keeps the names of the additions which a late removal may still take back.
A mistake there loses acknowledged changes, so it was not built without time to explore it.

**The audit has only each release's counts by service.** A hash of the batches in that line would be easy. It would prove nothing without an export of the list's log and a check of it, which should share their format with that cut.
