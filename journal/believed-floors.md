# A device believes only the floor that it wrote, where an operator put one

## The problem

The default floor lies beside the data, so a `tar` restore of `/var/lib` took both back. The revoked bundle was `current`, and `--max-age`
passed. Only a sentence in the manual stood against it.

A floor on a card had a second way back. While the card was out, the daemon wrote a floor on the bare mount point, which the card then hid.
Such a *stand-in* was told from a new card by the mount table, and tied to a file in the data. That guess was wrong
[five times](bugs/floor-on-a-bare-mount-point.md), in both directions, and two ways to bring a revoked bundle back were still open.

## The rule

Each of the floor's files ends in its own inode, or in the word that it is *makeshift*: a daemon began it on what may be a bare mount point. A file that
replaces another inherits that word, and only `device init` and `device adopt` remove it. A copy gives minimums until a fresh statement
has come. A makeshift floor does so at every start. A floor in [the top directory of a file system](bugs/new-floor-card-loses-bundles-at-each-start.md) is never makeshift.

The two differ because a copy is wrong once, while a makeshift floor can be covered and passed again at any time. Believing it after one
fresh statement would reopen `floor_on_bare_mount_point_is_believed --late`.

Which floors are makeshift was built both ways.

| Makeshift is | Result |
|---|---|
| Every floor that a daemon begins | A wiped device recovered, reported its bundles, and lost them at its next restart. That breaks promise 3, and `random_fleets_stay_safe_and_converge` failed on four seeds. |
| **Every such floor, unless the daemon had to make its directory beside the data's** | Chosen. Storage that is out leaves its mount point behind, or takes both directories. The floor is written at once, since a restart would find the directory there. |
| Every such floor, unless the data is new too (not built) | Data on tmpfs is new at every boot, so two boots without the card would bring an old floor back. |

One case is left, and no design can tell it from a wipe. In the first run a truck is wiped, takes a release and restarts, and promise 3 says that it keeps
the release. In the second, both directories are on a card. The truck starts without the card, makes them on the bare mount point, and takes the same release.
It takes a revocation once the card is back, and then starts without it again. Both last starts find the same files, with the same inodes.

## What tells a file from its copy

The third column says how each row is known. The cuts and remounts are those of `real_file_systems_tell_a_floor_from_its_copy`.

| Evidence | Why not alone | Known from |
|---|---|---|
| The directory's inode, or a token that is written once | `cp` and `rsync --inplace` leave it. Each write of the floor makes new files, so old bytes in them name another inode. | reasoning |
| The device number, or the file system's id | Disks are numbered in the order found, and some ids derive from that. | reasoning |
| The time of the last change | `chown` and a hard link move it, and systemd changes a state directory's owner by itself. | reasoning |
| The inode's number | ext4 gives it out again. An overlay on ext4 with 128-byte inodes, which has nothing else, believed 1 of 4 restores. | a run |
| Number and birth, as the issuer has it | ext4 with 128-byte inodes and F2FS by default have no birth. A copy-up changes it. On FAT one untouched file had the numbers 7, 27, 43 and 57 in four boots, and its birth moved with `time_offset`. | runs |
| **The generation where there is one, else number and birth, and nothing on a file system that is not known to store them** | Chosen. It costs one `ioctl`. | runs |

A file that was made outside an overlay, and is seen through one with the same number, counts whatever its birth: that is a copy-up. A file that
was made through an overlay is in the upper layer already, so its birth must match.

| Run | Kept the bundle | Noticed the restores |
|---|---|---|
| ext4, XFS and btrfs, plain and under three kinds of overlay: remounts, `chown`, four power cuts, another device number, back to 3f2bd40 and forward | always | all four kinds |
| ext4 with 128-byte inodes, likewise | always | all; under an overlay, not always |
| F2FS and ext4 under User Mode Linux 6.1: four boots, one after a power cut | always | `tar` |
| FUSE FAT and exFAT: two remounts | always | not tried |
| vfat, likewise, with another time zone at each boot | the floor, always | no, as intended |

UBIFS, JFFS2, ZFS and bcachefs are listed because their formats store inode numbers. They were not run.

## What the runs found

- **A power cut on vfat emptied both copies, after their directory's sync,** with 3f2bd40 too. FAT keeps a file's first cluster in its directory entry, and after a
  rename over another file that entry is rewritten only by the file's own next sync. On such a file system each copy is now synced after its rename, before the
  other is touched, and the same cut leaves both whole. The data has the same weakness there, but needs a case-sensitive file system anyway.
- **Two copies must be judged apart.** A power cut can leave the copy's old file beside the new one that has only minimums. Merging them would turn the
  minimums back into marks, so a disbelieved file is dropped if its twin is believed.
- **Whether a floor is makeshift is read just before each write.** Pulling a card fails an activation, and the write that takes the activation back
  would otherwise put an ordinary floor on the bare mount point.

## Earlier releases

They read past the new bytes and write none, so their floors count as originals, even those that were made without `init`. A stand-in of theirs counts at one
start if they would have believed it, and is makeshift from then on.

## A second reading

A model that wrote none of the above checked its claims and the ported tests, and ran the manual's steps.

- **The wipe and the card that was out are the same run,** and so are a restart and a restore of a block image. Both claims stand.
- **Two of the manual's cases are not noticed, but could be.** Emptying each floor file once it is replaced would spoil a backup of hard links. A floor on FAT could name
  the inode of a file in the data, which would show a `tar` restore of both. Both are now [built](#hard-links-and-fat), in other forms.
- **Six ported scripts ask less than they did, each as the rule demands.** Four run `init` on new storage, and one of those runs `adopt` after a move. `floor_on_bare_mount_point_is_believed` no longer wants a
  restart without the card to keep the release. `old_floor_takes_version_back_after_rollback` puts back the very files. With a copy the bundle is withdrawn, and a test
  of the store shows that nothing below the rollback is taken, which was that script's fault. No port accepts a revoked bundle.
- **A makeshift floor showed only in the log.** The packaged unit makes the floor's directory, so a wiped truck recovered, looked well, and lost its policy at each
  boot. Status, a metric and an alert now say so while it runs.
- **`adopt` settled for the wrong floor.** The packaged config names the floor, and a copy's settings keep that path. So `adopt` on the new disk adopted the old disk's floor and
  succeeded, and the truck started without its policy. It no longer takes a floor's path from the settings.

## Hard links and FAT

A backup of hard links holds the very inodes that the floor named. These are the options; only the last was built.

| Option | Why not |
|---|---|
| Disbelieve a file that has two names | Taking a backup would strip a healthy device. |
| Empty each replaced file, through a descriptor | A power cut after the rename loses the descriptor. A restore would also lose its minimums, and need `init`. |
| Mark each file before it is replaced | It needs a sync of each copy in turn, and misses a backup that is taken meanwhile. |
| **Give the file a second name before the rename. Once the floor has changed, append a line if it has a third.** | Chosen. The next start finishes the job. With no backup it costs two links and two removals, and no sync. |

An image's files are not marked, since several devices may be linked to them.

For a floor without lasting inodes, each write leaves a *witness* in the data, which names its own inode and the floor's hash. The floor is a copy if the witness
is a copy and names it. The second reader's form, in which the floor names a file of the data, would disbelieve a sound card at each boot of a device whose data is on
tmpfs. The hash keeps a sound card believed when older data is restored. Data that is restored or migrated with no release since looks like a restore of both, and costs one wait. The witness costs such a floor two more syncs.
`floor_on_fat_is_restored_with_its_data` believed three restores of three before, and none now.

A tester broke the first form (15229534) in four ways. A backup that was made read-only refused the mark, and its one fixed second name then blocked all later
ones. A linked witness was not marked. The twin of a lost copy was marked and the lost one believed. An upgrade's rewrite of an unchanged floor spoilt a backup that was still true.
Second names are now unique, and stay until the floor differs.

The same tester accepted the three pairs below, but not that files which an earlier release replaces are beyond notice. Giving every file its second name from birth, and at each start,
was built (4f663145) and taken out. It stripped healthy devices: `real_file_systems_tell_a_floor_from_its_copy` failed, probably because a link copies an overlay's lower file up under
another number. `cp -a` of the newest floor over itself cost a wait too. I had not run that script on it, and only the whole of CI showed the fault.

| Option, for files that an earlier release replaces | Result |
|---|---|
| A second name from birth, only for files that this release has just written (not built) | It spares overlays, but `cp -a` still unlinks a file that has two names. |
| A third copy of the floor, rewritten in place at each upgrade (not built) | It needs a test for "older", and a floor does not rise in every respect: a failed activation is taken back. |
| **A file that is never replaced, and gains a line at each return from an earlier release. Each floor names the count.** | Chosen. A backup of links shares that file, so its floor names too low a count. No two names in the live directory share an inode, and a write costs no more syncs. |

`linked_floor_is_replaced_by_earlier_release` believed three restores of three before, and none now. My wrong guess was that the evidence had to be in the replaced files themselves.
The count and that script went when [downgrades lost their support](older-programs.md).

Four pairs of runs are left that no design can tell apart.

- The floor's directory is moved aside or removed, the device takes a revocation on another floor, and the first is moved back or restored from links. Or it is only moved and moved back.
- A backup of links is taken, an earlier release takes a revocation, and the backup is restored before this release runs again. Or the same is done, with no revocation.
  The earlier release changes no file in place that holds the floor, and the restore removes all that it made.
- A card is restored from Monday, and the data is lost or restored from Sunday. Or the truck was off since Monday, and only its data met that fate. The card has the same bytes,
  and FAT keeps nothing that a program cannot set.
- Both directories are on FUSE. They are restored, or a file system that makes up numbers and times is mounted again. Either way the bytes are old and the inodes new.

The last of those pairs was silent: a truck with both directories on FUSE ran its revoked bundle after a restore, and passed `--max-age`. No start can tell, but every start can tell that it cannot. So such a
device now has `floor_trouble` from its first start, and `--max-age` fails until its floor is moved (`restore_on_fuse_looks_healthy`). Disbelieving such a floor at each start lost, since it would strip a truck at every boot. So did
raising the same trouble for a FAT card beside data that has a witness. That set-up is common, and is fooled only if the card is restored and the data is lost as well.

## The cost

- A truck whose card is dead, or that never ran `init` although its floor's directory was made for it, has no policy after each start until a heartbeat comes, or until
  `init` or `adopt` is run.
- An image that is built from files needs `adopt --image`, and a migration needs [`adopt --never-restored`](adopting.md). Otherwise each truck waits once.
- A copy of an old floor beside sound data withdraws the bundles until a heartbeat, where it used to be raised to them. Believing data that is newer than the
  copy was dropped unbuilt: two backups of different ages look the same. So was a third copy of the floor in the data, which a snapshot of the data would defeat.
- A write of the floor has no more syncs, except on FAT and the like, where it has four.

[The manual](../docs/storage.md#what-cannot-be-noticed) lists what is still believed.

## No design notices a restore of every block

In the first run, a truck runs bundle A and is switched off, and an image is taken of its disks. It is switched on, takes the revocation B, and is switched off. The image is written back, and the truck starts at time T with no link.
In the second run, the truck stays off from the moment of the image until T. Both starts read the same blocks, the same clocks and no frame, so any program does the same in both.

In the second run the activation of A is durable, so the truck must show A. In the first, showing A goes back from B. One of the two promises is broken whichever it does, so failing closed is wrong too.
The runs differ only if something that the image does not hold has changed, such as a counter in a TPM or in an eMMC's protected block. The other way out is to give up durability, and wait for a heartbeat after every boot.
Driftcast keeps A, with its true age.
