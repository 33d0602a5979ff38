"""Right: a machine whose floor is full acknowledges no key revocation that a restore of the bucket then undoes (I6, K7).
With --control the floor has room.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import atexit
import ctypes
import os
import shutil
import subprocess

from rigs.bucket import CONTROL, Door, done, log_of, must, need, publish, rules, run

need(ctypes.CDLL(None).unshare(0x20000) == 0, "no mount namespace")
os.mkdir("disk")
subprocess.run("mount --make-rprivate / && mount -t tmpfs -o size=2m tmpfs disk", shell=True, check=True)
atexit.register(subprocess.run, ["umount", "-l", os.path.abspath("disk")])
Door("A")
must("issuer init A --stamp-bits 8 --state s3://fleet/i --floor disk/floor")
publish("A", rules())
backup = dict(Door.objects)
with open("disk/filler", "wb") as filler:
    filler.write(bytes(0 if CONTROL else shutil.disk_usage("disk").free))
r = run("issuer revoke A --overrule")
os.remove("disk/filler")
Door.objects.clear(), Door.objects.update(backup)
s = run("issuer status A")
done(r.returncode or len(log_of("A")) == 2, f"revoke exits {r.returncode}; the log has {len(log_of('A'))} lines; status exits {s.returncode}")
