"""A truck has a revocation active, and another program fills its disk. A routine release then makes another class larger.
Later, out of the issuer's reach, it meets a neighbour that lacks the revocation. Its cap has plenty of room.
Right: the neighbour gets the revocation. In the control there is no routine release. --ext4 uses that instead of tmpfs.
Usage: SCRIPT DRIFTCAST [--ext4] [--long] [--control].  Exit 0: right; 1: fault; 2: could not test."""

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
    shown,
    status,
    stop,
    tmpfs,
    until,
)

private_mounts()
if "--ext4" in sys.argv:
    need(os.system("truncate -s 24M img && mkfs.ext4 -q -m0 -b4096 img && mkdir d && mount -o loop img d") == 0, "no ext4")
    mounts.append(os.path.abspath("d"))
else:
    tmpfs("d", "16m")
fleet("--mtu 1200")
rev, maps = os.urandom(1000000), os.urandom(50000)
publish("rev", os.urandom(1000000))
publish("maps", maps)
i = issuer()
for name in "d/t", "n":
    must(f"device init {name} --trust trust.json")
n = device("n", port=7402)
need(until(lambda: active("n", "rev") and active("n", "maps"), 60), "no delivery")
stop(n)
publish("rev", rev, "--urgent")
device("d/t")
need(until(lambda: active("d/t", "rev") == rev and active("d/t", "maps"), 60), "no delivery")
time.sleep(4)
os.system("cat /dev/zero > d/logs 2>/dev/null; sync -f d; cat /dev/zero >> d/logs 2>/dev/null; truncate -s -100000 d/logs; sync -f d")
if not CONTROL:
    maps = os.urandom(300000)
    publish("maps", maps)
took = until(lambda: active("d/t", "maps") == maps, 20)
time.sleep(4)
stop(i)
device("n", port=7402, peer=7401)
wait = 660 if "--long" in sys.argv else 60
ok = until(lambda: active("n", "rev") == rev, wait)
t, s = status("d/t"), shown("n", "rev")
done(ok, f"routine release taken: {took}; evictions {t['counters']['evictions']}; the truck's rev is {t['classes']['rev']['state']}; "
     f"after up to {wait} s the neighbour's is {s['state']} {s['progress']}; trouble: {t.get('storage_trouble')}")
