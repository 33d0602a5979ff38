"""A truck keeps its floor on a card. The card drops out for 6 s and comes back; the truck then takes a revocation. Later its data is
restored from an older backup, and at that start the card is mounted 5 s after the daemon.
Right: once the card is there, the revoked bundle is not in active/.
In the control the card never drops out before.  Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import os
import shutil
import time
import urllib.request

from rigs.disks import CONTROL, active, device, done, fleet, issuer, mounts, must, need, private_mounts, publish, shown, stop, until, up


def sh(line):
    need(os.system(line) == 0, line)


private_mounts()
sh("mkdir card mnt && mount --bind card mnt")
mounts.append(os.path.abspath("mnt"))
fleet()
publish("rev", "allow 17")
i = issuer()
must("device init t --trust trust.json --floor mnt")
d = device("t", "--floor=mnt")
need(until(lambda: active("t", "rev"), 30), "no delivery")
time.sleep(3)
sh("cp -a t backup && rm -f backup/*.sock")
if not CONTROL:
    sh("umount -l mnt && sleep 6 && mount --bind card mnt")
time.sleep(3)
publish("rev", "DENY 17", "--urgent")
need(until(lambda: active("t", "rev") == b"DENY 17", 30), "no revocation")
stop(d)
stop(i)
shutil.rmtree("t")
sh("mv backup t && umount mnt")
device("t", "--floor=mnt", "--api=7500", peer=None)
up("t")
time.sleep(5)
sh("mount --bind card mnt")
time.sleep(30)
c = json.load(urllib.request.urlopen("http://127.0.0.1:7500/status"))["classes"]["rev"]
s = shown("t", "rev")
time.sleep(5)
done(
    active("t", "rev") != b"allow 17",
    f"35 s after the card was mounted, active/rev is {active('t', 'rev')}; /status says {c['state']}, `device status` {s.get('state')}",
)
