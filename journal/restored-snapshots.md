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

These cases remain, and in each but a mirror's no outside input differs:

- The first neighbour lacks the forgotten release too.
- The issuer has only one-way links, mirrors or parcels. Waiting would cost it an operator at every boot, who could as well follow runbook 7.
- The snapshot includes the memory, so the boot's id comes back.

An issuer that keeps its state in a bucket has none of them, unless the bucket goes back as well.

## A second reading

A model that wrote none of this agrees with the two runs, and with the cases of a neighbour that is behind, of one-way links and parcels, and of a snapshot with memory.
**The claim is wrong for a mirror.** One on another disk outlives the snapshot and has the forgotten release, so an outside input does differ. That is [an open bug](bugs/snapshot-ignores-its-own-mirror.md).
