# An issuer that is restored from a whole-disk snapshot

## The problem

An issuer without a bucket notices a restore by its spare. A snapshot of the whole disk brings the spare back too, with its inode. The daemon
then confirmed the old version with its first heartbeat, and could sign a schedule whose cancellation it had forgotten.
`restored_snapshot_confirms_before_listening` shows the first.

## What cannot be fixed

1. The issuer is switched off at noon, and boots at one o'clock.
2. A snapshot is taken at noon. The issuer runs on, and revokes. The snapshot boots at one o'clock.

Every block and the clock are the same in both runs. Until some input from outside differs, the issuer acts alike. The same holds for a backup that is
restored beside a spare which an image left behind, if the backup is at most one write later than the image.

## What narrows it

| Option | Cost |
|---|---|
| Count every boot as a restore | no confirmation and no routine release after any reboot, until an operator acts |
| Listen at every start of the daemon | 5 s more at each restart and upgrade, where nothing can have been restored |
| Listen at the first start in each boot (chosen) | 5 s after a reboot. If no neighbour can be reached, heartbeats and dates wait until one can, or for `issuer resume` |

The daemon keeps the boot's id in `heard-in-boot`. If it finds another there, it signs no heartbeat and no scheduled release until it has had a neighbour for 5 s,
and has recorded what that showed. Releases go out meanwhile, and `issuer status` fails with the reason.

These cases remain, and in each no outside input differs:

- The first neighbour lacks the forgotten release too.
- The issuer has only one-way links or parcels. Waiting would cost it an operator at every boot, who could as well follow runbook 7.
- The snapshot includes the memory, so the boot's id comes back.

An issuer that keeps its state in a bucket has none of them, unless the bucket goes back as well.

## A second reading

A model that wrote none of this agrees with the two runs, and with the cases of a neighbour that is behind, of one-way links and parcels, and of a snapshot with memory.
**The claim is wrong for a mirror.** One on another disk outlives the snapshot and has the forgotten release, so an outside input does differ. That was [a bug](bugs/snapshot-ignores-its-own-mirror.md).

## A mirror as a witness

Only the last option was built. The costs of the others come from reading the code.

| Option | Cost |
|---|---|
| The writer gives its node every release that the node lacks | The node beams only what the issuer gave it. So a thief's release in one mirror would take its class off the beams and the other mirrors. The node would also learn of delegates' releases whose payloads it cannot fetch. |
| The issuer adopts every release in the mirror | It changes the history of every issuer that has a mirror, and old replays would need the checks that the node makes. |
| A mirror counts as a neighbour after a boot | A mirror that is down would stop heartbeats, and hold a date until an operator came. |
| The issuer adopts only a release that is later than a schedule in force in its class (chosen) | A mirror that cannot be read holds a date for up to 60 s after the daemon starts. |

Each writer keeps the newest verified release of each class that its mirror has shown. The thread that keeps the dates hands those to the issuer when they change, and again
before it signs. The issuer then reacts as if a neighbour had shown the release: it reports that its key has signed elsewhere, and signs no schedule.

- A stale or hostile mirror cannot raise that alarm without the key, since it needs a signed release that is later than the schedule and is not in the log.
- No revocation or heartbeat waits for a reading, and the node is not involved.
- The wait applies at every start, so it also covers a restart after a restore. A mirror that answers is read within the 5 s that a date waits anyway, and so is the one that `--serve` keeps in memory.
- An issuer with a bucket does none of this. Its bucket has the cancellation, and a standby's release can reach a mirror before it reaches the bucket.

These cases remain:

- The mirror hides the cancellation, or cannot be read until the date has come and the minute is over. A longer wait would only move that limit.
- `issuer export` and `issuer promote` read no mirror. They know only what a daemon has recorded.
- A mirror tells the issuer nothing of a class that has no schedule. The mirror keeps the later release all the same.
