# Urgent work first, and fewer syncs

## The problem

With 64 classes updated at once on slow flash, an urgent change waited for every one of them: the disk lane was a FIFO,
and each patch cost twelve syncs (release 2, payload 2, crown 2, activation 6). Each of the three drivers had its own queue.

## Where the order lives

| Option | Why not, or why |
|---|---|
| A priority on `Job`, and a heap in each driver | Three copies, and the priority is stale: a release turns urgent while its jobs wait. |
| The core keeps the jobs, and gives one out only when its lane has a free worker | Chosen. No driver changed, and priority is judged at the last moment. It costs one trip through the node's thread between two disk jobs. |

Overtaking needed three rules. All jobs of one payload share a priority, so a journal's appends stay before its seal. A
removal goes first, because the plan has counted on its room, and it cancels any waiting write of the same file. Large files
go in steps of 3 MiB, since a job cannot be preempted.

I missed a priority inversion at first, and the first figures hid it by luck. A class builds one bundle at a time, so an urgent
release waited 3 to 6 s for its own class's ordinary one, far back in the queue. A class's jobs now inherit its urgency, and an
activation that has been superseded while it waited is dropped.

Between "sealed" and "activate" the disk is idle while the bundle is assembled, and an ordinary job would slip in with its
five syncs. So the disk starts nothing ordinary while urgent work is on the processor (anticipatory scheduling).

## Which syncs the promise needs

The cache needs none on the path: all of it is checked when read. It does need them soon, or a power cut hours later takes
a holder's payloads in the simulator, whose disks never write back by themselves. They are now one lowest-priority job a
second later, one sync at a time, and the directory's is shared. A payload that replaces a journal is still synced before
the journal goes, unless it is urgent.

| Option for the floor and the bundle | Before it is visible | Before it is reported | Verdict |
|---|---|---|---|
| As it was | 11 | 12 | |
| Cache deferred | 5 | 6 | |
| And the second floor copy's bytes synced later | 4 | 5 | Chosen. The first copy is always durable, and the second is new or damaged, never stale. |
| Remove the second copy, and write it later | 4 | 5 | Two more syncs afterwards, for nothing. |
| Append to both floor copies | 4 | 5 | A damaged tail looks like a torn append, which would lower the floor in silence. |
| A staging file whose name is durable in advance | 3 | 4 | It only moves the sync, and recovery must search for the bundle. |
| Report before `active/` is synced | 4 | 4 | The report would no longer mean durable. It saves 50 ms of a contact of seconds. |

Only the chosen one was built; the other rows are counted, not measured. Four more syncs follow off the path (release,
payload, second copy, directory), so a lone patch takes nine in all. I first skipped the release's, since the floor has it,
but recovery from a lost floor needs that file.

## Figures

An urgent patch among 64 classes of 50 KB, with 20 ms added to each sync by `strace`, on a loaded machine:

| | Alone | Behind ordinary updates |
|---|---|---|
| Before | 0.26 s | 16.6 s |
| Now, in three runs | 0.10 to 0.15 s | 0.12 to 0.16 s |

The first column is the gain of the syncs by themselves, and the second adds the order. With 50 ms a sync it is 0.24 s alone
and, before the inversion was fixed, 0.3 to 2.0 s behind 63 patches (`cargo bench -p driftcast --bench binaries -- small`).

## Three waits in place of seven

A later fix saved the notes whenever a release was heard, which put two more syncs before the five above. Two changes took the seven waits to three.

| Each by itself, with syncs of 50 ms | Before | After | Method |
|---|---|---|---|
| The bundle, its directory and the floor's first file are synced at once, on three threads | 0.22 s (0.22 to 0.24) | 0.12 (0.11 to 0.14) | `flash`: until a lone patch is visible, three runs |
| A revocation's notes wait for its activation, or for a second | 0.99, 0.99, 1.00 s | 0.90, 0.90, 0.92 | C99 of `pass-patch` with `sync_ms = 50`, seeds 1 to 3 |

The second gains nothing on a wire (0.12 against 0.13 s), where the patch comes with its statement and already overtakes the notes. Nor did it move that case's trucks, only
its other devices. With both, a revocation behind 63 patches took 0.24, 0.14 and 0.18 s, against 0.34, 0.38 and 0.47, in alternate runs on a quiet machine.

The first three syncs have no order among them: nothing is committed until the floor is renamed. `strace` delays each by itself, so that is the best case. A
journalling file system shares one commit among them, but a card that takes one flush at a time may gain less. The simulator therefore still charges all five.

Three syncs in all would need files whose names are durable in advance, and a start that searches them for the floor. A program of the last release would not, and the two named copies would be stale
for a second. That was not built. Dropping the last sync fails the sweep, which wants a finished activation to need no recovery.
