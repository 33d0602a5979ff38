# A revocation during an outage succeeds once it has left the machine

## The problem

`publish --without-store` exited with 0 as soon as the floor had the release. A machine that has lost its bucket has often
lost its other links too, so the operator was told "published" of a release that existed on one disk. The other machines
went on confirming the old version (`others_confirm_revoked_version`). We took that for unavoidable, as the last
section argues, and `roll-call.md` later stopped it. This entry is about the false "done".

## What counts as having left

| Evidence | Wrong when |
|---|---|
| the daemon has sent symbols | they were lost; a step of up to 128 bytes needs none |
| a new receipt frame | the neighbour is a 3f2bd40, which sends none |
| a neighbour's advert lists the version | it has only the statement, and no room for the payload |
| the advert says that it can give that version | it only relays the class, and sets that bit for any old payload |
| the same, and it neither lists the class as lacking nor asks for a payload of the release (chosen) | it lies; or it only relays the class, the release is routine, and it asks for nothing for want of room |

The node keeps one version for each class, and nothing of who showed it. Only an issuer's daemon with a bucket and a two-way
link reads adverts this way. Adverts are unsigned, so a hostile neighbour can end the wait. A proof that it holds the
bytes would not help, since it could still drop them.

Four cases need more. The first came from reading, and the others showed on real daemons.

- With 64 classes an inventory has up to 8 pages, and neighbours that agree stop sending them. So an equal digest also
  counts, if the neighbour is current, or lacks no urgent version and the release is urgent.
- A neighbour that only relays a class does not "give" its retirement until it has fetched an empty payload, which took 30 s on a slow radio. The statement is enough there.
- Such a neighbour on a wire sends its last report while it is still making the payload, and then nothing for a minute or
  two, since nothing that it reports on has changed. So while a command waits, the daemon asks each silent wire for a report.
- A daemon hears its own adverts if its list of peers has its own address, or two of its links share a medium. It took them for a
  neighbour's, and the command succeeded in 0.4 s with nobody there. Reports on a wire have no nonce, so the node keeps the hashes of its last 1,024 adverts.

## `revoke` and `accept` do not wait

Without the store they leave every class disputed, so they exit with 1, and now also do so where there is no class. The operator's next step is an urgent
publication, which carries the root and does wait. A wait before it would keep the thief's bundle in force for up to 30 s longer, and prove less.

## With no daemon, or only one-way links

| Option | What users get |
|---|---|
| fail, and name `export` | every use on a laptop or a runner fails, so the failure tells nothing, and `publish && export` never exports |
| succeed at once, with a warning that names `export` (chosen at first) | a runner that is discarded [loses the revocation](bugs/outage-revocation-succeeds-on-one-disk.md), and its job passes |
| exit at once with 3, which no refusal has (chosen) | a script can tell that it must export |

Giving the right to publish in an outage to one machine alone would end the false confirmations. It was not built: if that
machine dies in the outage, nobody can revoke.

## The cost

A script that publishes without the store beside a daemon that has no neighbour now waits 30 s and gets exit status 3. The
record is still printed. A release that needs over 30 s on the neighbour's link fails in the same way, although it is on its way.

Seconds from the command's start to its exit, for three changes of 20 bytes and then a retirement, urgent and routine, with 1 and 64 classes.
The neighbour is a 3f2bd40, and the machine was heavily loaded. Up to 0.64 s of each is the wait for the version's lane.

| Link | Takes the class | Only relays it |
|---|---|---|
| UDP on loopback | 0.3 to 0.6 | 0.3 to 0.6 if routine; 2.3 to 2.7 for an urgent change, which failed before wires were asked |
| multicast at 3 Mbit/s | 0.2 to 0.6 | 0.2 to 0.6 |
| multicast at 9,600 bit/s | 1.6 to 4.7 | 0.6 to 5.5 |

## What stays, and the two runs that no design could tell apart

Both arguments now hold only for machines that are no standbys. `roll-call.md` pays the price that the first one names.

**The others confirm the old version** (`others_confirm_revoked_version`).

1. B is switched off at noon. A reaches the bucket, and signs a heartbeat each minute.
2. B loses every link to A, to the bucket and to A's trucks at noon, and revokes at 12:01.

A, the bucket and A's trucks receive the same bytes at the same times in both runs, so they act alike. Either A confirms in run 2,
or it is silent in run 1, and then any standby or runner that is off stops every heartbeat. The only way out is to forbid
run 2, which blocks a revocation when the chosen machine is the one that is down. In run 2, B now fails unless some neighbour has the release.

**Two cut-off machines give two bundles one version** (`silent_machine_shares_a_lane`). A version must lie within 0.64 s of
the clock, so 32 are free for machines that are cut off. Of 33 machines, each of which would pick a version if it alone were
cut off at that moment, two pick the same one. Call them B and C.

1. B is cut off and revokes. C is off.
2. The same, but C is cut off too, and revokes at the same moment.

B sees the same in both runs, and C sees the same as when it is alone, so in run 2 they collide. More lanes move the number and lengthen
the wait. A longer version that names its machine would end it, but devices of 3f2bd40 could not read one, so this pair of runs
holds only while they must. The collision is reported as an ordinary conflict.

### A second reading, by a model that wrote none of this

- **The first pair holds.** One more way out exists: a lease. B may publish without the store only for some time after its last write, and A confirms nothing
  for that long after B falls silent. That tells the runs apart no better. It stops every heartbeat after each runner's job, and blocks a revocation in a longer outage.
- **The second pair is a cost, and not an impossibility.** B and C need not tell the runs apart. They need only versions that differ, and the store could give
  each machine that joins a lane of its own for good. The 32 comes from the 0.64 s, which is our choice. Without it, the wait would grow with every runner that has
  ever joined. Since the collision needs two machines to revoke within the same 0.64 s, and ends as a conflict, the choice stands.
- **The port of `daemon_sweeps_outage_release` is as strict.** The record is printed after the commit, and the wait holds nothing that a sweep would respect.
- **The checker takes a release that is only saved for an acknowledged one.** That holds it to more promises. It cannot see a wait that fails beside a good
  neighbour; the program's `departures.rs` does.
