"""A truck with a cap of 5 MB keeps its data on a card. Three times the card drops out for 6 s and comes back unchanged, and a new
release of 1 MB follows.
Right: the files on the card and the floor never exceed the cap.
In the control the card stays.  Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import time

from rigs.disks import CONTROL, active, device, done, fleet, issuer, mounts, must, need, private_mounts, publish, status, until


def sh(line):
    need(os.system(line) == 0, line)


def deliver():
    data = os.urandom(1_000_000)
    publish("maps", data)
    need(until(lambda: active("card", "maps") == data, 60), "no delivery")
    time.sleep(3)
    return sum(os.path.getsize(f) for f in glob.glob("card/**", recursive=True) + glob.glob("floor/*") if os.path.isfile(f))


private_mounts()
sh("mkdir card t && mount --bind card t")
mounts.append(os.path.abspath("t"))
fleet()
issuer()
must("device init t --trust trust.json --floor floor")
device("t", "--floor=floor", "--storage-cap-mb=5")
used = [deliver()]
for _ in range(3):
    if not CONTROL:
        sh("umount -l t && sleep 6 && mount --bind card t")
    time.sleep(3)
    used += [deliver(), deliver()]
done(max(used) <= 5_000_000, f"bytes on disk after each release: {used}; trouble: {status('t').get('storage_trouble')}")
