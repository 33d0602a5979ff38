# An issuer that may have forgotten something

`issuer-history.md` replaces the doubt and the leap of a century that are described here. How a copy is noticed still holds.

This replaces the rules of `versions-and-recovery.md` for an issuer that is unsure.

## The problem

Six reproductions on the real binary had one root. A restored, rebuilt or copied issuer could not tell that it was one,
and signed anyway: a rotation brought back `allow 17`, an urgent release was acknowledged and then refused, two bundles
got one version, a second root split the fleet, and a standby confirmed superseded policy.

## Noticing a copy

| sign | misses | false alarms |
|---|---|---|
| the floor is missing (before) | a copy or restore of both directories | none |
| the machine's id or host name | a restore in place; a cloned VM | every new container |
| the floor directory's inode | `rsync` into the existing directory | none |
| a file's change time | | `chown -R`, which Kubernetes does at each mount |
| each floor file records its own inode and birth time (chosen) | a snapshot below the file system | a real move between disks, which `issuer resume` settles |

The file is created, looked at, filled and then renamed, so no crash leaves it with a wrong identity.

## Signing when unsure

| option | fails when |
|---|---|
| sign by the clock (before) | any forgotten release was signed by a fast clock, or the clock is slow now |
| always leap far ahead | the original is alive: its later revocations then lose to the copy's routine release |
| cap the counter by uptime | a resumed snapshot looks exactly like a clock that leapt |
| sign again on hearing a higher version | the higher one is the later decision |
| refuse until the fleet is heard, and leap only on `--unheard` (chosen) | the operator's word is wrong, or the only device heard is stale and a clock was wrong too |

My first plan was always to leap, since it never refuses a revocation. A rehearsal of disaster recovery on a second
machine would then have silenced the real issuer, with no other fault needed.

The leap is a century, which covers a clock that said 2090. It is taken from the clock and not from the last counter, so
repeated leaps do not add up. Delegated classes never leap, since the delegate goes on signing by its clock.

"Heard" means a heartbeat of the newest epoch from outside, and every release that it lists. Two bugs were here. A
heartbeat that the issuer's own relay had saved passed for the fleet's; the history explorer found that. Then an issuer
that had lost nothing could never hear a later heartbeat, and waited for ever. Its relay now starts without one.

## A counter that is ahead of the clock

After one fast clock, versions went up by one at a time, so a snapshot reused them. A counter that keeps its lead and
runs with the clock fixes that, but adds 57 years each time that a clock visits 1970, and 40 bits hold 348. It now runs
at a sixteenth of the clock's speed: a snapshot still signs above what it forgot, and that visit costs under 4 years.

## `revoke` no longer overrules by default

`what-a-rebuilt-issuer-may-publish.md` has the later rule, by which it does wherever the log looks whole.

The usual response to a break-in is to restore a clean snapshot and revoke. To that issuer, its own forgotten revocation
looks exactly like a thief's release. With a bucket it could nearly always tell, but not after a publication without the
store, and two behaviours would be hard to rely on in an incident. So `revoke` changes the keys, repeats each decision,
and fails naming the disputed classes. `--overrule` is the old behaviour, as the operator's own decision.

A disputed class is not repeated at all. Devices that have the later release would keep it, but new ones would get the
old policy as current.
