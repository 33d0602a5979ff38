"""As floor_on_bare_mount_point_is_believed, but the floor's storage is a bind mount of a subdirectory of a card, and the daemon runs as the
packaged unit does: StateDirectory= makes the floor a mount point whether the card is there or not.
Right: the revoked bundle is not in active/ once the daemon is ready. In the control the whole card is mounted there.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.disks import (
    CONTROL,
    active,
    device,
    done,
    fleet,
    issuer,
    mounts,
    must,
    need,
    private_mounts,
    publish,
    shown,
    stop,
    tmpfs,
    until,
    up,
)


def sh(line):
    need(os.system(line) == 0, line)


def start():
    daemon = device("t", "--floor=mnt", before=["unshare", "-m", "sh", "-c", 'mount --bind mnt mnt && exec "$0" "$@"'])
    up("t")
    return daemon


def run_until(data):
    daemon = start()
    publish("rev", data, "--urgent")
    need(until(lambda: active("t", "rev") == data, 130), "no delivery")
    time.sleep(2)
    stop(daemon)


private_mounts()
tmpfs("card", "16m")
plug = f"mount --bind {'card' if CONTROL else 'card/driftcast'} mnt"
sh("mkdir mnt" + " card/driftcast" * (not CONTROL) + " && " + plug)
mounts.append(os.path.abspath("mnt"))
fleet()
i = issuer()
must("device init t --trust trust.json --floor mnt")
run_until(b"allow 16")
sh("umount mnt")
run_until(b"allow 17")
sh("cp -a t backup && " + plug)
run_until(b"DENY 17")
stop(i)
sh("rm -r t && cp -a backup t && umount " + mounts.pop())
start()
done(active("t", "rev") is None, f"active/rev is {active('t', 'rev')}, and {shown('t', 'rev').get('state')}; bare: {os.listdir('mnt')}")
