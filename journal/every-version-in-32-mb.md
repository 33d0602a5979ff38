# Every version in 32 MB

This supersedes the section on admission in [small-memory.md](small-memory.md), and what [wrappers.md](wrappers.md) says a
small device falls back on.

## The problem

A device could take a bundle's first version and never the second. The "whole" form of a release is an old checkpoint plus the
steps since, so falling back on it still meant applying the patch: 149 MB for a 0.3 MB xz file, and three times the bundle for
a plain one. PPMd's 16 MiB model kept a 137 KB text file off a 48 MB device. Under `ulimit -d` the daemon took the limit at
its word, aborted in the job, and aborted again after each restart.

## Who should give way

| Option | Why not, or why |
|---|---|
| The issuer makes a checkpoint whenever patching would not fit | Each edit of a plain 8 MB class would cost a small device 8 MB on the air, and every other device a compression and 8 MB of flash. A beam's newcomer would start again at each release. Reasoned, not built. |
| Each step from file to file | A device that is 64 steps behind writes 64 bundles. Not built. |
| One piece table for all steps | A script may copy a stretch twice, so the table can double at each step, and its size is not known in advance. Not built. |
| Keep the scripts, and trace each read back through them | Chosen. Memory is the scripts' own size, which issuer and device work out alike, and the bundle is written once. |
| The same inside gzip, zip and xz | The re-encoders need all of the content, and xz needs 94 MB whatever we do. So here the issuer gives way. |

A script's literals are predicted from the old bytes around them, so the base must be readable at any place. The active bundle
and a stored checkpoint are. A compressed one is first expanded into a file with no name, for which the plan sets room aside.

The issuer's rule is one check after the layout is made: if a new device would need over 16 MB, the newest version becomes the
checkpoint. The step stays, for devices that can apply it. Publishing the same file again therefore also mends an older release.

A real daemon with `--memory-mb 32` on loopback, through two edits of six lines each:

| Bundle | Patch, bytes | How it came | Peak resident MB |
|---|---|---|---|
| 137 KB of source code | 49 | patched in memory | 18.5 |
| 8 MB of source code | 53 | patched as written | 32.9 |
| 30 MB of source code | 54 | patched as written | 34.0 |
| 8 MB of noise | 52 | patched as written | 35.9 |
| gzip of 30 MB, 1.5 MB | 80 | whole; patching needs 105 MB | 27.8 |
| xz of 8 MB, 0.3 MB | 120 | whole; patching needs 149 MB | 19.1 |

About 12 MB of each is the program's file, which the kernel can reclaim. The simulator sets no limit, and `sat-*`, `churn`,
`pass-patch` and `stranded` gave the same C99 to the digit on two seeds.

At first only the two forms of script were traced. A patch of fixes, which is what a change to one field of every record gives,
therefore made a new checkpoint: 80 MB for a patch of 377 bytes. Such a patch is a script whose copies are changed afterwards,
so it is now traced too. Turning each fix into an edit would take 32 bytes for each, or 64 MB in that case. The column of fixes
is kept as it is instead, at about two bytes for each, with a sparse index. A zstd frame with the old version as its prefix
still needs both versions in memory, and so a checkpoint.

## What it costs

| Checkpoint, bytes | 16 MiB model | 4 MiB model |
|---|---|---|
| 137 KB of source code | 28,200 | 29,648 |
| 3 MB | 478,285 | 541,818 |
| 8 MB | 1,199,036 | 1,331,714 |
| 30 MB | 4,443,251 | 4,574,743 |
| gzip of 7 MB, which is no longer unwrapped in a checkpoint | 1,037,333 | 1,434,624 |

With the new shares a 32 MB device can in fact expand the large model, and does for releases already published. I capped it all
the same, since devices that have not been upgraded cannot, and theirs are the sensors that are hardest to reach. They cannot
reproduce the new checkpoints of text over 64 KB, and fetch those for their neighbours instead.

## Limits that abort

A limit on data counts what is mapped. The idle daemon had mapped 40 MB or more, in stacks and scratch space that it never touched.

| Change | Effect |
|---|---|
| Stacks of 512 KB; one heap and no scratch space under such a limit | At rest, 13 MB mapped where it had been 40 with those stacks alone |
| Taking 16 MB off the limit, one block at a time below 44 MB, and leaving out payloads that cannot fit | No abort from 24 to 48 MB, where 8 MB of noise had aborted at each. Three runs of three still aborted at 56 |
| Taking off two fifths, up to 32 MB | No abort at 48, 56, 64, 80 or 96 MB, with nine classes at once |
| One heap for any limit up to 64 MB | Nine classes at once, limit 32: a peak of 42 MB resident, from 50 |

I had expected the danger to be in patching. Most aborts were in a 5.8 MB allocation for a block, after a fetch had left holes
all over the heap.

No estimate covers the OOM killer, or a limit that is lowered later. So a job of over 20 MB has a file while it runs, and after a
death that release gets only 20 MB. `kill -9` looks the same, and costs one fetch of the whole. A child process for each such job
would tell them apart, but a library cannot start one.

## Urgent work

Two re-compressions took both compute workers, and an urgent 50 KB patch waited for one of them. Jobs on bundles now have a
thread each, and that patch takes 0.06 s. Urgent work has an eighth of the limit, up to 10 MB, on top of what other jobs may use. If it needs
more, they are cancelled.

Cancellation is a flag that the long loops read. Unwinding would have been shorter, but ends a host that is built with
`panic = "abort"`. The simulator does not read the flag, since when it is seen depends on real time. Plain steps in memory do
not read it either: the next release needs the same steps, and goes on from their result.

My first rule cancelled the check of an urgent version whenever a later one was ready. A test with five in a row showed that
none then ever became active. So the in-between version gives way once, and gets its turn back if the later one is superseded too.

## Idle memory

Resident memory at rest had grown from 11.0 to 16.8 MB. Anonymous memory explains 0.6 of that. The rest is the program's file,
which grew from 7 to 17 MB, and of which the kernel maps the neighbours of each page that is touched. The daemon now unmaps its code
after ten seconds without a job. That frees nothing by itself: the pages stay in the kernel's cache, and are only easier to
reclaim. The benchmark prints the anonymous part beside the total for that reason. Paging them out would free them, but an urgent
release would then wait for slow flash.

## The floor's second copy

A power cut in the second before its sync leaves it empty, and the next start called that a loss. Syncing it first would put a
sixth sync before every activation, to guard against the first copy being damaged in that same second. So the start now knows an
unwritten copy, whose every byte is the first copy's or zero, and rewrites it without a warning.
