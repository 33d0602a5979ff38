# Running a hook at least once

## The problem

nginx keeps its old CRL until it is reloaded. If the daemon dies between an activation and its hook, the file is new,
status is green, and the revoked certificate still works. Activations also happen with no daemon, by `device import`.

## Options

Only the third was built; the others fail on paper, so there is nothing to measure.

| Option | Extra syncs for each activation | Why not |
|---|---|---|
| run the hook on the `Activated` event | 0 | loses it in a crash, and never hears of an offline import |
| write a "due" mark before activating, and clear it after the hook | at least 1 | puts hooks into the store's commit order, and a full disk could then block a revocation |
| record each success, and run whenever the record does not match what is active | 0 | chosen |

With the third, every way of losing the record (torn, stale, unwritable, restored) makes the hook run again, so it needs
no sync. The price is that versions which pass during one run are skipped, which suits a reload.

## What the record matches on

The version alone is not enough. A damaged bundle is withdrawn and comes back with the same version, and nginx may have
failed to start in between. So the record also holds the file's inode and modification time, and the command. The file is
looked at only when the node reports it newly active. Looking at every wake would run the hook on a file that someone had
just tampered with, before the node withdrew it.

`crates/driftcast/tests/services/hooks.rs` has a hook that kills the daemon, a torn record, a missed activation and a repair.

## Under systemd

The unit forbids new privileges, so `sudo` in a hook cannot work. A polkit rule for one verb on one unit does.
`packaging/try-units.sh` boots Debian 12 under qemu, takes that rule from the manual, and sees nginx reload. It also sees
the watchdog leave a healthy daemon alone for 75 s and replace a frozen one. It is not in CI, because it took seven
minutes on a loaded machine. CI runs the deployment guide with a stand-in for `systemctl`, which applies no sandbox.

Running the guide as the real users found one fault at once: the issuer's user could not make its floor in `/var/lib`.

## Orphans, and hooks that have never worked

A hook that outlived a killed daemon could finish last and install old policy. A saved process id may be reused, and cannot
be written on a full disk. `PR_SET_PDEATHSIG` kills only the leader, and then hides the rest of its group. Waiting for the
orphan lets a hung one block policy for ever. So a run's standard input is a locked, empty file. The daemon unlocks it when
the run ends, a lock that is still held marks an orphan, and `/proc` says whose group to kill. A service that a finished run
started has the file without the lock, and is left alone.

A new version used to start a clean record, so a hook that always hung looked healthy for 30 s after each. Now only a success
clears the doubt. It is kept in the record's existing `error` field, since a new field would have been a new format.

## Checks

A check is a job in a lane of its own between staging and the floor, and not an event that the daemon answers, so an import
into a stopped device cannot bypass it. The staged file is hashed again afterwards, because the check can write to it. A
rejection is retried at doubling intervals: a check that timed out under load must not keep a revocation out for good.
