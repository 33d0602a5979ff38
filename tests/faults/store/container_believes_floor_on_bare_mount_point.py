"""As floor_on_bare_mount_point_is_believed, but the daemon runs as in a container: the host's mount point is bound to the floor's path
whether the card is there or not. The data is on another file system. With --subdirectory, the host mounts only a directory of the card.
Right: the revoked bundle is not in active/ once the daemon is ready. In the control the card is never out before.
Usage: SCRIPT DRIFTCAST [--subdirectory] [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import sys
import time

from rigs.disks import CONTROL, active, device, done, fleet, issuer, mounts, must, need, private_mounts, publish, stop, tmpfs, until, up


def sh(line):
    need(os.system(line) == 0, line)


def start():
    daemon = device("volume/t", "--floor=floor", before=["unshare", "-m", "sh", "-c", 'mount --bind mnt floor && exec "$0" "$@"'])
    up("volume/t")
    return daemon


def run_until(data):
    daemon = start()
    publish("rev", data, "--urgent")
    need(until(lambda: active("volume/t", "rev") == data, 130), "no delivery")
    time.sleep(2)
    stop(daemon)


private_mounts()
tmpfs("card", "16m")
tmpfs("volume", "16m")
plug = f"mount --bind {'card/driftcast' if '--subdirectory' in sys.argv else 'card'} mnt"
sh("mkdir mnt floor card/driftcast && " + plug)
mounts.append(os.path.abspath("mnt"))
fleet()
i = issuer()
must("device init volume/t --trust trust.json --floor mnt")
run_until(b"allow 16")
sh("true" if CONTROL else "umount mnt")
run_until(b"allow 17")
sh("cp -a volume/t backup" + ("" if CONTROL else " && " + plug))
run_until(b"DENY 17")
stop(i)
sh("rm -r volume/t && cp -a backup volume/t && umount " + mounts.pop())
start()
done(active("volume/t", "rev") is None, f"active/rev is {active('volume/t', 'rev')}; bare: {os.listdir('mnt')}")
