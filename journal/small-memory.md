# Memory that does not grow with the bundle

[every-version-in-32-mb.md](every-version-in-32-mb.md) supersedes the section on admission.

## The problem

A payload was held as symbols, as solved blocks, joined, and again as the bundle: four times its size. A 16 MB class that a
sensor did not even take put it in a crash loop under a 64 MB limit. An import held the parcel twice, and a start read every
journal and bundle whole.

## Where solved blocks go

A beam interleaves blocks, so every block of a payload can be in progress at once. Keeping "the current block" is not enough.

| Option | Writes, in bundles | Why not, or why |
|---|---|---|
| A file for each solved block, joined at the end | 4 | Passes the 3.5 that flash is allowed. |
| Write each block at its place in a sparse file | 3 | Needs a new disk operation with its own crash model, and several drafts then grow at once, which the cap's plan does not count. |
| A journal for each block | 3 | A sync for each block in each batch. |
| Forget what the journal has, and solve from the journal | 3 | Chosen. No new file or room. A spilled block is solved twice: once to learn that it can be, and once as it is stored. |

Up to 8 MiB nothing spills and files are written in one piece. That keeps the usual largest bundle off the disk's critical
path, and lets the simulator go on sharing one buffer between devices. Spilled symbols are checked again when read, so
damage costs one block. A journal can no longer be rewritten from memory after a torn write, so its reader now
resynchronises on the next record that verifies.

## What each change gave

Peak resident MB of a real daemon that fetches over loopback, of which about 8.5 is the program's own pages.

| | 8 MB of text | 100 MB | Many classes of 8 MB at once |
|---|---|---|---|
| Spilling and steps | 42.6 | 32.0 | 67.8 |
| Two compute threads for four, and jobs counted in the budget | 36.0 | 25.9 | 53.4 |
| Trimming the heap before a large job | | | 50 to 55 |
| Dropping symbols while a payload is stored | | | 49 to 54 |
| A smaller budget as soon as two large payloads have begun | | | 44 to 48 |
| As it stands: small jobs on threads of their own, and 23 MB for a lone payload (frames of 200; 1,400 bytes) | 31.6; 28.7 | 44.2; 30.7 | 44.0; 47.2 |

I guessed twice, at fragmentation and at finishing payloads, and each guess gave little or nothing. Printing the budget beside
the resident size showed the cause in one run: six payloads sat at the full 18 MB when a job began that needed 14 more.

Two of these savings halved the loopback transfer, from about 450 to 230 Mbit/s, which I saw only on a quiet machine. The default
frame size gives 44 small blocks, and a mint of one takes 1 ms, about as long as the trip through the node's thread that starts
the next. And in such symbols 8 MB passed the first budget of 18 MB, so it was spilled and solved twice. The node now keeps up
to eight small jobs out, and the budget is 23 MB. Storing and activating 8 MB still takes about 80 ms where it took 35 to 90,
since the payload is read back from the disk and the heap is trimmed.

I first gave a large payload's journal room for a whole path with every symbol. At the smallest frame size that is 2.6 times
the payload, and the default cap no longer took a 70 MB bundle. Records now prove only up to the ancestor that they share
with the one before, which also shortens every other journal.

An import passes the open file to the daemon, and not its bytes. Mapping the file was the other option, but mapped pages count
as resident, and a stick that is pulled out would kill the daemon with SIGBUS.

## Admission

Lengths give a lower bound on what a route needs, so the plan passes over one that cannot fit before fetching it. A patch
inside gzip or zstd shows its need only in its header, so the job checks that and reports the figure, and the plan is made again.

## A full disk

Lowering the cap to what was in use would have reused the plan, but the plan overestimates by design and the file system
rounds, so it could evict nothing or everything. The node instead evicts the largest files until the blocked one fits. An
ordinary update may take only what is held for other classes: on a disk that stays full, it would otherwise destroy the log
that neighbours need, and gain nothing.
