"""A truck's floor is on a FAT card, which keeps no inode numbers, and its data is not. The card is mounted again, the data alone is
restored or wiped, and then both are restored from before a revocation.
Right: it keeps its floor through all but the last, and after that it waits until it is adopted.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.disks import active, done, fleet, mounts, must, private_mounts, publish, run, sh, shown

RESTORES = ["rm -r lib && tar xf backup.tar", "cp -a backup/. lib", "rsync -aI --inplace backup/ lib"]
faults = []


def mount_card():
    if mounts:
        sh("umount " + mounts.pop())
    sh("mount -t exfat-fuse -o loop img card")
    mounts.append(os.path.abspath("card"))


def keeps(story):
    run("device import lib/t p1")
    if shown("lib/t", "rev")["state"] != "current" or active("lib/t", "rev") != b"allow 1":
        faults.append(f"{story} cost the bundle")


private_mounts()
sh("mkdir card && truncate -s 32M img && mkfs.exfat img")
mount_card()
fleet()
for number in range(2):
    publish("rev", f"allow {number}", "--urgent")
    must(f"issuer export iss p{number}")
must("device init lib/t --floor card/floor --trust trust.json")
must("device import lib/t p0")
sh("tar cf backup.tar lib && cp -a lib backup && cp -r card/floor old-floor")
must("device import lib/t p1")
mount_card()
keeps("a remount")
sh(RESTORES[0])
keeps("a restore of the data alone")
for restore in RESTORES:
    sh(f"{restore} && cp -r old-floor/. card/floor")
    if shown("lib/t", "rev")["state"] != "waiting":
        faults.append(f"`{restore}` was believed")
    must("device adopt lib/t --floor card/floor --parcel p1")
    keeps("an adoption")
    mount_card()
    keeps("a remount after an adoption")
sh("rm -r lib")
must("device init lib/t --floor card/floor --trust trust.json")
keeps("a wipe of the data")
done(not faults, "; ".join(faults) or "a floor on FAT outlasts remounts and its data, and a restore of both is noticed")
