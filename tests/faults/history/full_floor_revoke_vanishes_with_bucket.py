"""Right: a machine whose floor is full acknowledges no key revocation that a restore of the bucket then undoes (I6, K7).
With --control the floor has room.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil

from rigs.bucket import CONTROL, Door, done, log_of, mount_small_disk, must, publish, rules, run

mount_small_disk()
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
