"""An issuer is moved by an image of its whole disk. The new machine revokes and dies, and its backup is restored on the first machine.
Right: the issuer notices the restore, so it confirms nothing and refuses a routine job.
--control deletes the first machine's spare before the restore."""

import contextlib
import time

from rigs.disks import private_mounts, sh
from rigs.offices import CONTROL, copy, done, must, publish, remove, run


@contextlib.contextmanager
def machine(image):
    sh(f"mount -o loop {image} disk")
    try:
        yield
    finally:
        sh("umount disk")


private_mounts()
sh("mkdir disk && truncate -s 64M first && mkfs.ext4 -q -I 256 first")
with machine("first"):
    must("issuer init disk/iss --stamp-bits 8"), must("device init truck --trust disk/iss/trust.json")
    publish("disk/iss", "rev", "before the move")
sh("cp first second")
with machine("second"):
    for day in range(5):
        publish("disk/iss", "rev", f"day {day}")
    must("issuer export disk/iss parcel"), must("device import truck parcel")
    copy("disk/iss", "backup")
    publish("disk/iss", "rev", "revocation", "--urgent")
revoked_at = time.time()
time.sleep(20)
with machine("first"):
    CONTROL and remove("disk/iss.floor")
    copy("backup", "disk/iss")
    run("issuer export disk/iss parcel"), run("device import truck parcel")
    is_confirmed = run(f"device status truck --max-age {int(time.time() - revoked_at) - 2}s").returncode == 0
    job = publish("disk/iss", "rev", "routine, without the revocation", how=run)
done(not is_confirmed and job.returncode, f"the revoked bundle is confirmed: {is_confirmed}; a routine job exits with {job.returncode}")
