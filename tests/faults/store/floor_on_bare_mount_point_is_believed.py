"""A truck keeps its floor on a card. It takes a release while the card is out, and its data is backed up then. With the card back it takes
a revocation. Later the data is restored, and the daemon starts before the card is mounted.
Right: the revoked bundle is not in active/ once the daemon is ready.
With --late the card is out from the daemon's start, and comes back while it is stopped. In the control the card is never out before.
Usage: SCRIPT DRIFTCAST [--late] [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import sys
import time

from rigs.disks import CONTROL, active, device, done, fleet, issuer, mounts, must, need, private_mounts, publish, shown, stop, until, up


def sh(line):
    need(os.system(line) == 0, line)


def start():
    daemon = device("t", "--floor=mnt")
    up("t")
    return daemon


def deliver(data):
    publish("rev", data, "--urgent")
    need(until(lambda: active("t", "rev") == data, 90), "no delivery")
    time.sleep(2)


private_mounts()
sh("mkdir card mnt && mount --bind card mnt")
mounts.append(os.path.abspath("mnt"))
fleet()
i = issuer()
must("device init t --trust trust.json --floor mnt")
d = start()
deliver(b"allow 16")
if not CONTROL:
    sh("umount -l mnt")
if "--late" in sys.argv:
    stop(d)
    d = start()
time.sleep(3)
deliver(b"allow 17")
stop(d)
stop(i)
sh("cp -a t backup && rm -f backup/*.sock")
d = start()
if "--late" in sys.argv:
    stop(d)
if not CONTROL:
    sh("mount --bind card mnt")
if "--late" in sys.argv:
    d = start()
i = issuer()
deliver(b"DENY 17")
stop(d)
stop(i)
shutil.rmtree("t")
sh("mv backup t && umount mnt")
mounts.clear()
start()
done(active("t", "rev") is None, f"before the card is mounted, active/rev is {active('t', 'rev')}, and {shown('t', 'rev').get('state')}")
