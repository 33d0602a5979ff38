"""A truck's data and floor are on a real file system, or on an overlay of one. It is mounted again under other device numbers, loses power,
and has its files given to another owner, all after an upgrade from 0.2.0. Then it is restored from older backups.
Right: it keeps its bundle through all but the restores, and after each of those it waits until it is adopted.
Usage: SCRIPT DRIFTCAST [MKFS...], such as "mkfs.xfs -q".  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess
import sys

from rigs.disks import active, done, fleet, mounts, must, private_mounts, publish, run, sh, shown

EARLIER = os.environ["DRIFTCAST_8E85C00"]
# Inodes of 128 bytes have no time of birth.
KINDS = [arg for arg in sys.argv[2:] if arg != "--control"] or ["mkfs.ext4 -q", "mkfs.ext4 -q -I 128"]
RESTORES = [
    "rm -r at/lib && tar xf backup.tar -C at",
    "tar xf backup.tar -C at",
    "cp -a backup/. at/lib",
    "rsync -aI --inplace backup/ at/lib",
]
faults = []


def mount(how, where):
    sh(f"mount {how} {where}")
    mounts.append(os.path.abspath(where))


def boot(overlay, cuts_power=False):
    """What the file system has not yet sent to its device is not in a copy of the image."""
    sh("cp --sparse=always img next" if cuts_power else "true")
    while mounts:
        sh("umount " + mounts.pop())
    sh("mv next img" if cuts_power else "true")
    mount("-o loop img", "disk")
    sh("mkdir -p disk/plain disk/upper disk/work")
    mount("--bind disk/plain" if overlay is None else f"-t overlay none -o {overlay},upperdir=disk/upper,workdir=disk/work", "at")


def keeps(data, story):
    run("device import at/lib/t p0")
    if shown("at/lib/t", "rev")["state"] != "current" or active("at/lib/t", "rev") != data:
        faults.append(f"{story} cost the bundle")


def story(mkfs, overlay):
    name = f"{mkfs}, {overlay}:"
    sh(f"rm -rf img backup lower/* && truncate -s 320M img && {mkfs} img")
    boot(None)
    # The device is enrolled before there is an overlay, so its floor lies in the lower layer.
    home = "lower" if overlay and "=lower" in overlay else "at"
    sh(f"{EARLIER} device init {home}/lib/t --trust trust.json && {EARLIER} device import {home}/lib/t p0")
    boot(overlay)
    keeps(b"allow 0", f"{name} the first boot")
    sh("chown -R 1:1 at/lib && chown -R 0:0 at/lib")
    keeps(b"allow 0", f"{name} a change of owner")
    for number in range(1, 5):
        must(f"device import at/lib/t p{number}")
        if number == 1:
            sh("tar cf backup.tar -C at lib && cp -a at/lib backup")
        boot(overlay, cuts_power=True)
        keeps(b"allow %d" % number, f"{name} power cut {number}")
    # The next boot's loop device has another number while this one is taken.
    spare = subprocess.run("losetup -f --show trust.json".split(), capture_output=True, text=True).stdout.strip()
    try:
        boot(overlay)
    finally:
        sh("losetup -d " + spare)
    keeps(b"allow 4", f"{name} another device number")
    # An overlay hides generations, so without births it cannot tell a number that was used again.
    for restore in [] if overlay and "-I 128" in mkfs else RESTORES:
        sh(restore)
        if shown("at/lib/t", "rev")["state"] != "waiting":
            faults.append(f"{name} `{restore}` was believed")
        must("device adopt at/lib/t --parcel p4")
        keeps(b"allow 4", f"{name} an adoption")
    while mounts:
        sh("umount " + mounts.pop())


private_mounts()
sh("mkdir disk at lower")
fleet()
for number in range(5):
    publish("rev", f"allow {number}", "--urgent")
    must(f"issuer export iss p{number}")
for mkfs in KINDS:
    for overlay in None, "lowerdir=disk/plain", "lowerdir=lower,xino=off", "lowerdir=lower,xino=on":
        story(mkfs, overlay)
done(not faults, "; ".join(faults) or f"{len(KINDS)} file systems and their overlays keep a floor and notice a restore")
