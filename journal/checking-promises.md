# Checking the promises from outside

The excuses for wrong clocks, and the checks of the issuer, are superseded by [checking-the-issuer.md](checking-the-issuer.md).

## The problem

The simulator and the store's tests share the product's code, and its fake disk is our own idea of a disk. Nothing had
compared what programs read on real daemons with what publishers had submitted. `bench/promises.py` does
([docs/testing.md](../docs/testing.md#the-check-of-real-daemons)).

## Cutting power

| Option | Result |
|---|---|
| SIGKILL alone | Not built. The page cache survives it, so a daemon that never synced would pass. |
| The store's `CuttableDisk` | Not built. It is not in the shipped binary, and it believes the store's account of what was synced. |
| ext4 on a loop device, shut down without a journal flush | Chosen. Format, mount, cut and remount took 0.07 s. It needs root. |

To see whether the cut loses anything, the devices' daemons ran with one call made a no-op, for 40 s of faults with
seed 1. Without `fdatasync`, 162 reads found a bundle gone. Without `fsync`, which the store uses on directories, 14 did,
and 68 reads went backward; a few of those are due to the first fault below, which that build still had.

## What it found

All runs were on a loaded machine. The first, with 40 s of faults, found nothing.

| Fault | Seen | Fix |
|---|---|---|
| `device status` gave the old version after a program had read the new file | once in each of three 200 s runs | 71200a9: the disk wins whenever it differs from the daemon's answer |
| Ages were too low, by the time for which the daemon's loop had stalled | 4, 5 and 10 reads in those runs; by 31 to 83 ms in the last | 71200a9: the clock is read for each request |
| A device stayed at `no-room` for 10 minutes, beside holders of a release that fitted | one of five 30 s runs, after the caps were tightened | 766cbda: turns |

The third device had a cap of 24 MB and had lost its floor. It held an in-between release of 8 MB whole, which no fresh
statement would vouch for, and that took the room which the newest needed. The first caps were a wrong guess: at 32 MB
that device's files peaked at 15 MB, so the cap decided nothing.

These fixes were weighed, and only the last was built:

- The newest always gets the room. A relay that withholds it then blocks an urgent release for ever.
- Fixed turns. Each change of turn evicts the partial download, so a truck with short contacts would never finish.
- Turns that end on a stall, with the newest's allowance growing with what it has. A relay that feeds part of the newest
  and then withholds it can still delay an urgent release by up to a day, on a device with room for only one.

## Running it again and again

A few passing seeds had been taken as enough. Then CI failed with a seed that had passed, so the checker ran for 70 minutes,
three at a time, beside builds that kept the load of 32 cores between 20 and 320.

Of 62 runs, 7 failed: 2 of 30 with seed 1 and 30 s of faults, 1 of 22 with new seeds and 60 or 90 s, and 4 of 10 with
240 s. The build changed with each fix. Only the last three runs had every fix, so more faults may well remain.

| Fault | Seen in | Fix |
|---|---|---|
| The issuer would not start with a full floor and a publication half done | CI, and seed 1 once more | e189fe2: see [full-disk.md](full-disk.md) |
| The API sent a bundle that was damaged after it had been hashed | seed 104 | 2d9c053: see [serving-bundles.md](serving-bundles.md) |
| A changed letter in `settings.json` made `status` call an active class relayed | seeds 201 and 202 | 9dd8f7e: a checksum |
| A changed digit in the issuer's log read as a second release under one version | seed 205 | 42ba9d9: a checksum on each line |
| On a saturated disk, a stop gave up on its writes after 20 s and exited with 1 | seed 206 | 6ea16ed: it waits 80 s |
| A device stayed without a bundle for 10 minutes, although it held every payload | seed 1 | 30388e3: see below |

In the last, a build read a damaged payload and failed. The job then read the file again to find the cause, found it
sound, and blamed the release, which was not tried again. The log does not show why the file was sound by then; the
scrub had the time to fetch it again, and a test that does so gives the same status. The job now hashes the bytes that it used.

We had assumed that damaged JSON fails to parse, and often it does not. Link budgets and hook records got their checksums later (74a89ce).

Two more were found on the way. Reading the code for other races showed that a daemon's death in the middle of an answer
made `status` fail and `export` save a cut-off parcel (58aab0a). And a test that timed out on the saturated disk led to the
sentry, which took a file that was damaged just before its activation's report for sound (2f757de).

Healing usually takes most of a minute, and that is no stall. In the first 29 runs it took at most 59 s, against a limit
of 600 s. Every class that took over 21 s had been `waiting` on a device with a lost floor, and was active within 5 s of
the issuer's next heartbeat.

## Two builds in one mesh

After the first release (a0aeb75) the checker ran 16 times on later builds, with new seeds and 60 to 600 s of faults, at
a load of 20 to 45 on 32 cores. Seven runs mixed the two builds, with `--earlier`. No run broke a promise, and healing
took at most 61 s.

Five of the runs also gave each device a link with a budget, and checked that what is left never rises. On a0aeb75 that
check failed three times in 120 s, each after a changed byte. With the checksums no changed byte did that, but seed 7104
found another way. A save that a full disk refused was not tried again until another 1% of the budget had gone, so a
crash after the disk had room forgot the spending. In a test of that alone, a kill 12 s later gave back 71 KB. The save is now
tried again every second.

## Budgets on a full disk

While a disk stayed full, each restart still forgot, because each save needed a new file. Stopping the link instead would
let a full disk keep a revocation off it. Since d8459f4 the file holds two copies, each padded to whole pages, and a save
overwrites and syncs one after the other. That needs no free space.

A beam with a budget of 1 MB ran once, for a burst of 250 KB. Then its disk was filled, and it started eight times more:

| Build and disk | Sent in all |
|---|---|
| A new file for each save (0ea02e3), ext4, kills | 2.24 MB |
| In place, ext4: kills, power cuts, clean stops | 0.99, 1.00, 1.00 MB |
| In place, XFS, kills | 0.98 MB |
| In place, btrfs, which copies on write, kills | 2.24 MB |
| In place, ext4, with no first run and so no file, kills | 1.99 MB |

Of 60 power cuts just after a start, half of them on a full disk, 27 fell between the two copies. None left less saved than
had been sent.

`budgets_never_refill` no longer takes every full disk as an excuse. One restart on a full disk seldom shows anything, since
the reservation that was saved before covers it, so the fault now has up to three. With seed 8100 and 180 s, 0ea02e3 failed
the check once in 15 full disks, by 1,946 bytes; the earlier check passed the same record. On b228fc6, seeds 8101 to 8108 ran
for 120 to 300 s, two of them with `--earlier`. No budget rose in 127 restarts on 107 full disks.

Tests outside the checker found three ways in which b228fc6 still refilled a budget:

- Zeros over the first page, or only its last sector, take the line breaks with them, and the second copy no longer parses.
  Each copy now has its own, and the one that may be the only intact copy is overwritten last.
- The file of an earlier build has another length, so it is replaced. Upgraded on a full disk, the beam above sent 2.24 MB.
  That stays, as a documented limit: one block has no room for two copies that cannot tear together.
- Each boot adds a slot. After 275 in one day a copy outgrew its page, and a full disk refused the longer file.
  Slots are now joined down to 100. My first rule could join the oldest again and again, and so delay its bytes; a test caught that.

Seed 8102 failed `converges` and `hooks_run`. Its two large bundles had grown to 8.2 and 2.3 MB, and the issuer signed
the larger with no patch. A device on a0aeb75 with a cap of 24 MB stayed at `no-room`, short of 355 KB, and b228fc6 does the same
on a copy of its disk. With a cap of 25 MB it finished, and its files were seen to peak at 23.5 MB: the plan counted the
download's journal and the staged bundle together, though the journal is gone by then. That overstated the need by a quarter of the
compressed size, here 1 MB. With that corrected, the same disk finishes under 24 MB. The device in that run was on the released build, so a
mixed run can still fail in this way. The other seven seeds passed. A sweep of 144 caps around the new threshold, with kills,
found no device over its cap and none that stalled or looped.

Of seeds 8201 to 8206 on c09428d, 8201 failed `publications_stand`. With the floor lost, a publication compared the time at which it began
with a root that was signed while it was building, and told the operator to set a clock that was right. The released build does so too. It now
begins again with the time of day. An injected write error on the budget's second page stopped both copies, so such a save now makes a new file.
On 3a7a931, seeds 8201 and 8301 to 8305 passed, one of them with `--earlier`. So did four seeds on each of 5427440 and b526893, which change
only the handling of clock steps; the checker makes none. Seeds 8601 to 8603 passed on d538591.

## Faults of the checker

- Two runs at once reported a daemon ended by SIGHUP. Both daemons were paused at the second when the shell that had
  started the runs exited. The run now has a session of its own.
- One run waited for ever for the issuer's temporary files to go. A killed publisher had left one, and only the next
  publication removes it. Such files are now left out of the comparison.
- `converges` judged only the reads at the end, which come after the newcomers have settled, so a device that took a
  little over 10 minutes would have passed. It now also fails on a device that is late at any stage.

## How the checker cuts power, and that it bites

Each machine's data and floor are two ext4 file systems on loop devices, mounted with `data=writeback`,
`noauto_da_alloc` and `commit=600`. A cut kills the machine's processes, shuts both file systems down without flushing
the journal, and mounts them again. So the kernel really loses what was not synced.

It does not tear sectors, reorder writes in a drive's cache or reset the clock. And ext4 commits one journal for all
files, so a sync of one file can hide a missing sync of another. The [store's tests](../docs/testing.md) cover the harsher
disk.

The power cuts bite too. With `fdatasync` or `fsync` replaced by a no-op in the devices' daemons, through `LD_PRELOAD`
in a wrapper given as `--program`, 40 s of faults break `atomic_and_durable`.
