"""An issuer's only outlet is a mirror on another disk. A schedule is halted, and the mirror gets the halt. The issuer's whole disk is then restored from before it.
Right: the cancelled bundle is not released on its date, since the mirror shows the halt. With --control nothing is restored."""

import datetime
import os
import time

from rigs.base import read
from rigs.disks import private_mounts, sh
from rigs.offices import CONTROL, done, must, need, publish, run, start, stop, until


def boot():
    open("boot_id", "w").write(os.urandom(16).hex() + "\n")
    return start("issuer run disk/iss --mirror www")


private_mounts()
sh("mkdir disk && truncate -s 64M image && mkfs.ext4 -q -I 256 image && mount -o loop image disk")
sh("touch boot_id && mount --bind boot_id /proc/sys/kernel/random/boot_id")
must("issuer init disk/iss --stamp-bits 8"), publish("disk/iss", "rev", "general")
date = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=40)
publish("disk/iss", "rev", "cancelled", f"--not-before {date:%Y-%m-%dT%H:%M:%SZ}")
sh("umount disk && cp image snapshot && mount -o loop image disk")
must("issuer rollback disk/iss rev")
issuer = boot()
need(until(lambda: read("www/head"), 20), "the mirror lacks the halt")
stop(issuer)
if not CONTROL:
    sh("umount disk && mount -o loop snapshot disk")
issuer = boot()
is_released = until(lambda: "has come" in read("iss.log").decode(), date.timestamp() + 20 - time.time())
status = run("issuer status disk/iss").returncode
stop(issuer), sh("umount disk")
done(not is_released, f"the cancelled bundle is released: {is_released}; status exits with {status}")
