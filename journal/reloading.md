# Reloading a daemon's settings

SIGHUP killed the daemon, so a new link took a restart. That hashes every bundle, cuts each long poll and kills each hook's run.

| Option | Fault |
|---|---|
| Check the settings, then `exec` the program again | The API has a gap, and a port that will not bind is found when there is no way back. |
| Build a new node behind the same API | Every link loses its peers and its measurements, and a device without its floor forgets which statements were fresh. |
| Change only what differs (chosen, and the only one built) | The node must cope with a class that is dropped during a job. |

A reload has one step that can be refused after its checks: opening links. That comes first, and is undone if it fails. Old links close before new
ones open, since a change of rate keeps its port and its budget's file. Checks change before classes, so no new class is activated unchecked.
A setting that takes a restart refuses the whole reload, since a half-applied file is hard to reason about.

A job that is already activating a dropped class cannot be cancelled. Its bundle is therefore removed when it ends. The test drops the class during each job in turn.

## When a bundle became active

The time of the file in `active/` is set just before the activation's sync. A field in the floor would have changed a format that earlier
programs must read, and the notes are written later than the activation and may be lost. The file's time is atomic with the bundle, and bundles
of earlier programs have one. A copy that does not keep times renews it.
