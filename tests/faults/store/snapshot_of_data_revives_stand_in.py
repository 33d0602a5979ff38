"""As floor_on_bare_mount_point_is_believed, but the data has a partition of its own, which is backed up and restored as an image.
Right: the revoked bundle is not in active/ once the daemon is ready. In the control the backup is made with cp -a.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.disks import CONTROL, active, device, done, fleet, issuer, mounts, must, need, private_mounts, publish, shown, stop, until, up


def sh(line):
    need(os.system(line) == 0, line)


def start():
    daemon = device("p/t", "--floor=mnt")
    up("p/t")
    return daemon


def deliver(data):
    publish("rev", data, "--urgent")
    need(until(lambda: active("p/t", "rev") == data, 90), "no delivery")
    time.sleep(2)


private_mounts()
sh("mkdir card mnt p && mount --bind card mnt && truncate -s 32M img && mkfs.ext4 -q img && mount -o loop img p")
mounts += [os.path.abspath("p"), os.path.abspath("mnt")]
fleet()
i = issuer()
must("device init p/t --trust trust.json --floor mnt")
d = start()
deliver(b"allow 16")
sh("umount -l mnt")
time.sleep(3)
deliver(b"allow 17")
stop(d)
sh("cp -a p/t backup && umount p && cp img img.old && mount -o loop img p && mount --bind card mnt")
d = start()
deliver(b"DENY 17")
stop(d)
stop(i)
sh("rm -r p/t && cp -a backup p/t" if CONTROL else "umount p && mount -o loop img.old p")
sh("umount " + mounts.pop())
start()
done(active("p/t", "rev") is None, f"active/rev is {active('p/t', 'rev')}, and {shown('p/t', 'rev').get('state')}")
