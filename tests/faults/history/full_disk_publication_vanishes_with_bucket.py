"""Right: a machine whose disk is full acknowledges no revocation that a restore of the bucket then takes out of every log.
With --control the disk has room.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil

from rigs.bucket import CONTROL, Door, done, last, log_of, mount_small_disk, must, publish, rules, run, write

mount_small_disk()
Door("disk/A")
must("issuer init disk/A --stamp-bits 8 --state s3://fleet/i")
publish("disk/A", rules())
backup = dict(Door.objects)
with open("disk/filler", "wb") as filler:
    filler.write(bytes(0 if CONTROL else shutil.disk_usage("disk").free))
revocation = run(f"issuer publish disk/A rev {write(rules('deny'))} --urgent")
os.remove("disk/filler")
before = sum(b'"urgent":true' in body for body in Door.objects.values())
Door.objects.clear(), Door.objects.update(backup)
is_logged, status = len(log_of("disk/A")) == 2, run("issuer status disk/A")
done(
    is_logged if revocation.returncode == 0 else not before,
    f"the revocation exits {revocation.returncode} ({last(revocation)}), and is {'in' if is_logged else 'not in'} the log; status exits {status.returncode}",
)
