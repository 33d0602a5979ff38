"""A device is killed just after it has renamed a bundle into `active/`, and `device status` gives that version. The power then fails.
Right: status never gives a lower version afterwards. With --control the power stays on."""

import fcntl
import json
import os
import struct
import subprocess

from rigs.base import mounts, private_mounts
from rigs.offices import CONTROL, done, must, publish


def mount():
    subprocess.run("mount -o loop,data=writeback,commit=600 disk.img disk", shell=True, check=True)


def version():
    return json.loads(must("device status disk/truck --json").stdout)["classes"]["rev"]["version"]


private_mounts()
subprocess.run("mkdir disk; truncate -s 32M disk.img; mkfs.ext4 -q disk.img", shell=True, check=True)
mount(), mounts.append(os.path.abspath("disk"))
must("issuer init iss --stamp-bits 4"), must("device init disk/truck --trust iss/trust.json")
for text, flags in (("deny 17", "--urgent"), ("deny 17, 18", "")):
    publish("iss", "rev", text, flags), must("issuer export iss parcel"), must("device import disk/truck parcel")
# The disk is put back to just before the rename, which is then made and not synced.
os.renames("disk/truck/active/rev", "disk/truck/staged/rev.bundle"), os.makedirs("disk/truck/active", exist_ok=True)
with open("disk/truck/active/rev", "w") as old:
    old.write("deny 17\n")
subprocess.run("sync -f disk", shell=True, check=True)
os.rename("disk/truck/staged/rev.bundle", "disk/truck/active/rev")
before = version()
if not CONTROL:
    disk = os.open("disk", os.O_RDONLY)
    assert os.path.ismount("disk") and os.major(os.fstat(disk).st_dev) == 7
    # ext4 drops all that was not synced.
    fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2)), os.close(disk)
    subprocess.run("umount disk", shell=True, check=True), mount()
after = version()
done(after is None or after >= before, f"status gave {before}, and then {after}")
