# Lists on devices

[The specification](../docs/list-format.md) gives the result. This entry has the reasons, and what lost.

## The problem

A list of a million ids was an ordinary file of 17 MB. Its patches were tiny already, but a device wrote the whole file for each one: 8 MB and 38 to 84 ms for one id in an 8 MB list, and
gigabytes a day for a stream. A day's 10,000 changes are also 160 kB, which is over half of what a 4 kbit/s beam carries in ten minutes. So an urgent id waited behind routine ones in the same log.

## One class or two

| Design | An urgent id, for a truck that is a week behind | Why not |
|---|---|---|
| One class, with appended batches | Behind 1.1 MB of steps, which is 37 minutes of the whole beam | A log has one order |
| Each id signed by itself | 2,100 signatures of 64 bytes beside 34 kB of ids | Nothing would say that one is missing, so no id could be called clear |
| Three levels, the middle one rewritten daily | As with two | An id would cross the air twice, since a patch cannot copy from another class |
| **A base, and a small urgent file** | 50 to 70 kB | |

These figures are arithmetic. With two classes, only the urgent ids cross the air twice, which is 3% of them.

The second class is named `NAME+urgent`. With a dot, an existing class could have been taken for it. The plus sign was illegal before, so a device knows from the name alone that it takes the class.

## What a pair of versions answers

The first rule that I drew up was "the newer file decides". It gives each id a history that never flickers, but it trusts that the files' marks are ordered as their contents are. Two machines that work
apart break that: a later base can lack an id that an earlier urgent file has. So an addition in the urgent file always counts, and only a removal there depends on the marks.
The price is a routine release of the urgent file whenever one of its ids is removed.

The urgent file drops a change after eight days, and then names the oldest base that has all it has dropped. It adds six hours to that, because a base can be signed just after an urgent change by a machine that has not seen the change.

A unit test checks every pair of versions of three histories against the truth. It missed [one lost addition](bugs/addition-after-an-urgent-removal-was-lost.md), because each of its batches changed many ids.

## Packing

These are bytes for each id. "Groups" share the first bytes of neighbouring ids, and were chosen.

| Ids | Packed only | With zstd -3 | A shared prefix for each id | **Groups** | Rice codes of the gaps |
|---|---|---|---|---|---|
| A million of 128 bits | 16 | 16.0 | 15.0 | **14.2** | 13.7 |
| A batch of 30 of them | 16 | 16.4 | 16.9 | **16.0** | 15.6 |
| A million of any 16 digits | 7 | 6.6 | 5.8 | **5.0** | 4.3 |
| A million card numbers of 20 banks | 7 | 3.5 | 3.0 | **2.1** | 4.3 |

Rice codes would save 3% on random ids, lose on clustered ones, and need a second code for text. Because the file is packed, its checkpoint is stored as it is. A device then copies the checkpoint from
its own file in steps, where compressing would need the whole list in memory.

The records in the file are the bytes of the step. So appending needs no decoding, and does not read the old file. A removal names the id's slot, which takes at most 3 bytes, and 2 more for each batch.
Over 16 days, the two logs together had 17.0 bytes for each addition if a removal counts as 3.5. The base's alone had 16.2. A lone urgent id takes 20 to 23.

The file has no index. A reader makes one while it hashes the file, with a hash for each page of about 800 bytes. That also makes damage after opening show as "cannot tell", which an index in the file would not.

## Appending in place

A device keeps the state of the file's SHA-256, checks the signed hash from there, appends, and raises the floor. Readers go by the signed length, so they never see half of a step. No truncation is needed:
a file that a crash has left too long is simply written afresh at the next release.

The test that fails the disk at each operation found [one loss](bugs/failed-sync-of-a-list-became-a-version.md) in the first version.

A fold is streamed, and a device that is several folds behind writes only the last. My first estimate of its memory [was too high](bugs/large-list-fetched-its-checkpoint-at-each-fold.md).

## The log's layout

An ordinary class's stream grows to 172 kB, and each device stores it again at each release. For 588 releases a day that would be tens of megabytes. A list's stream stops at 4 kB, and sealed
segments are joined by factors of eight. In the simulator a truck's store then wrote 4 to 14 MB a day, before rounding to pages.

## A week behind on a beam

`driftcast-lab lists days` gave these seconds until a truck listed the week's urgent ids. The beam has 4 kbit/s and loses a tenth of its frames, and nobody is hostile. The list had 100,000 ids at the start.

| | Seconds |
|---|---|
| Seven days, so that the urgent file has dropped nothing yet | 331 to 557 |
| Sixteen days | 832 to 1,071 |
| The same with `--hourly --urgent 380`, which the next three rows use too | 734 to 920 |
| With the urgent file's backlog ranked as on the way to a revocation | 455 to 546 |
| With only an eighth of its checkpoint kept as history | 342 to 640 |
| **With both** | **323 to 438** |
| With both, and every release signed: sixteen days, and twelve | 323 to 373, and 340 to 484 |
| With both, hourly, for a million ids during a mass revocation of 100,000 | 345 to 506 |

The shares showed the cause. Once the urgent file has dropped its oldest changes, the beam sends its old steps and its new checkpoint, which have the same ids. The checkpoint got 20% of the beam, and now gets 33%.
A run of one week would never have shown this.

## In scenarios

The list's own explorer has no liars, no airtime and no second scorer. A scenario could not simply name each release as a bundle, since the issuer decides when it signs, and a user cares about ids and not versions.
So the record has the issuer's rounds and each device's answers for up to 202 ids, and a list's classes have none of the usual events. The checks of bundles are therefore untouched.

The lab's scorer shares the explorer's oracle. The referee has its own, which works from a table of what is listed after each change. A test gives both eleven records with one mistake each.
The first oracle let a round that signed nothing lose an addition unnoticed. Moving the last release's turn forward would fault an older urgent file that rightly clears an id, so only the pair of versions that a round leaves must be exact.

A week of virtual beam would mint 300 MB of frames for nobody. Changes at negative times are signed before the run instead, at 30 ms a release, of which most goes into reading the issuer's catalog.
`list-week` then gave a C99 of 385 s on slow trucks, during a mass revocation. In `list-liars` I first set a target of 3 s. Three seeds gave 11.0, 3.0 and 1.9, and on the first only one truck took over 2.5 s, after it had been wiped.
The target of 20 s was set after that. After later changes to radios and to trucks without a floor, they gave 0.6, 10.1 and 2.6. The 10.1 is one truck beside a `greedy` liar, and I did not trace it.

## Cellular

The first benchmark gave 28 MB a month. It was wrong twice over. Its truck was the issuer's own guest, and so kept a link, on which each release drew up to ten reports. And it counted 288 batches in ten waking
hours, which have only 120. Through a gateway, an urgent id costs 364 bytes in two datagrams. A batch of 31 ids costs 1,760, of which 500 are the ids: the gateway pushed the statement before it had the step, so the truck opened a link.

The night's changes were first priced at their steps alone, which gave 12.2 MB a month. A stopped truck then really took 0.11 MB for 14 hours of them, which gives 12.5. No whole month has been run.

## What an urgent addition costs

It first took 7.5 ms of processor time, against a target of 3. I had blamed the kernel alone, and said that no work depended on the list. A profile of each thread showed otherwise.

| Change | What it gains by itself |
|---|---|
| The sentry [no longer hashes every file](bugs/growing-list-had-every-file-hashed.md) when it sees a list grow | It came once in a profile of twelve additions, and then added 2.8 ms to their mean |
| A stream's Merkle cap is not written | 4 kB of 29, and one file of six |
| An activation reads the table of mounts only if the floor is missing | About 30 system calls. With the row above, 7.9 ms became 7.6 on a busy host, which is within its noise |

Together they gave 3.7 ms and 25 kB on a quiet host. That time [later proved to be imprecise](measuring-release-0-3.md#lists-on-a-device), and is 4.9 ms. That was another host than the first, though SQLite's figures on the two agree within 6%.
The first run was not profiled, so I cannot say how much of that fall is the sentry's.

For the limit, a script did only the file operations, one second apart. These are the milliseconds on the busy host, where the daemon took 7.6.

| Operations | Time | Writes |
|---|---|---|
| Append and sync, as SQLite does | 0.24 | 4 kB |
| And replace the floor's two files | 1.4 | 12 kB |
| And the release, the stream and the notes | 3.1 | 24 kB |

So two fifths of the time is those five files and eight syncs. The node's thread takes 2.3 ms, and the rest is spread over six more threads. One log for the release, the stream and the notes would save about a fifth, which would just meet the target.
It changes how every class recovers from a crash, so I did not try it.

Some additions were billed up to 98 kB. The kernel's trace of dirtied pages showed that all beyond 24 kB were pages of the block device. That ext4 has no journal, so a process pays for each inode table or bitmap that it is the first to touch.

## What is left

[The benchmarks](../docs/benchmarks.md#lists-on-a-device) have the figures. Besides that processor time, these miss their targets:

- **Writes on the day of a fold.** A fold wrote 33.5 MB for a file of 16.6, so it is just two copies: the active file, and the checkpoint. With the day's 19.6 MB, the target holds up to about 1.06 million ids. Serving the checkpoint from the active file would save one copy.
  But the checkpoint is also what a device mends a damaged list from when it has no link, so it stays.
- **The slowest lookups.** A lookup reads one page by a system call, and hashes it. Keeping the list in memory would be quicker, but ten million ids would not fit in 32 MB. It now skips whole groups in a page.
  The next run was slower all the same, at 6.5 µs against 5.5, and so was HTTP, which a lookup hardly enters. So I timed the two files alone, four times each way on one quiet host.
  Skipping took the median from 2.9 to 2.5 µs. The 99th percentile ranged from 3.7 to 5.2 before and from 3.2 to 5.7 after, so it differs more between runs than by the change. Reading and hashing one page takes 1.4 µs, and 2.1 at the 99th percentile.

An ordinary text file of sorted ids shares the records, as patch form 12.
