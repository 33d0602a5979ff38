"""A truck's floor card is replaced with a blank one. After `device init` the truck recovers and works on. Later, out of reach, it boots once without
the card, and then again with it. With --move both directories are instead copied to another disk while it is stopped, and adopted.
Right: with its floor back, intact and the highest, it has its bundle. In the control the card was never replaced.
Usage: SCRIPT DRIFTCAST [--move] [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import sys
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
    run,
    shown,
    stop,
    tmpfs,
    until,
    up,
)


def sh(line):
    need(os.system(line) == 0, line)


def start(at="t", floor="mnt"):
    daemon = device(at, "--floor=" + floor)
    up(at)
    time.sleep(3)
    return daemon


def deliver(data):
    publish("rev", data, "--urgent")
    need(until(lambda: active("t", "rev") == data, 150), "no delivery")
    time.sleep(2)


private_mounts()
for name in ("card1", "card2", "disk"):
    tmpfs(name, "16m")
sh("mkdir mnt && mount --bind card1 mnt")
mounts.append(os.path.abspath("mnt"))
fleet()
i = issuer()
must("device init t --trust trust.json --floor mnt")
d = start()
deliver(b"deny 1")
stop(d)
card = "card1" if CONTROL else "card2"
sh(f"umount mnt && mount --bind {card} mnt")
must("device init t --trust trust.json --floor mnt")
d = start()
deliver(b"deny 2")
stop(d)
d = start()
deliver(b"deny 3")
must("issuer export iss parcel")
stop(d)
stop(i)
time.sleep(2)
at, floor = "t", "mnt"
if "--move" in sys.argv:
    at, floor = "disk/t", "disk/floor"
    sh("mv t disk/t && cp -a mnt disk/floor")
    must("device adopt disk/t --floor disk/floor --never-restored")
else:
    sh("umount mnt")
    stop(start())
    sh(f"mount --bind {card} mnt")
start(at, floor)
until(lambda: active(at, "rev"), 10)
r = run(f"device import {at} parcel")
done(active(at, "rev") == b"deny 3", f"active/rev is {active(at, 'rev')}, {shown(at, 'rev').get('state')}; import exits with {r.returncode}")
