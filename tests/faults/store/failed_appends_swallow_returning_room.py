"""A revocation of 2 MB arrives at a truck whose disk has 400 KB free. Room then comes back 300 KB at a time, 12 MB in all, as when old logs expire.
Right: the revocation is activated, since it needs under 7 MB. In the control the same room comes back at once. --ext4 uses that instead of tmpfs.
Usage: SCRIPT DRIFTCAST [--ext4] [--restart] [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import sys
import time

from rigs.disks import (
    CONTROL,
    active,
    device,
    done,
    fleet,
    mounts,
    must,
    need,
    private_mounts,
    publish,
    shown,
    start,
    status,
    stop,
    tmpfs,
    until,
)

private_mounts()
if "--ext4" in sys.argv:
    need(os.system("truncate -s 40M img && mkfs.ext4 -q -m0 -b4096 img && mkdir d && mount -o loop img d") == 0, "no ext4")
    mounts.append(os.path.abspath("d"))
else:
    tmpfs("d", "32m")
fleet("--mtu 1200")
publish("rev", "allow 17")
start("issuer run iss --link udp://127.0.0.1:7400?rate=3Mbit", log="iss.log")
must("device init d/t --trust trust.json")
d = device("d/t")
need(until(lambda: active("d/t", "rev"), 60), "no delivery")
time.sleep(3)
os.system("cat /dev/zero > d/logs 2>/dev/null; sync -f d; cat /dev/zero >> d/logs 2>/dev/null; truncate -s -400000 d/logs; sync -f d")
rev = os.urandom(2000000)
publish("rev", rev, "--urgent")
time.sleep(12)
for step in [12000000] if CONTROL else [300000] * 40:
    os.system(f"truncate -s -{step} d/logs; sync -f d")
    if until(lambda: active("d/t", "rev") == rev, 2.5):
        break
if "--restart" in sys.argv:
    stop(d)
    device("d/t")
ok = until(lambda: active("d/t", "rev") == rev, 40)
journals, disk = [os.path.getsize(it) for it in glob.glob("d/t/cache/*.journal")], os.statvfs("d")
done(ok, f"rev is {shown('d/t', 'rev')['state']}; journals of {journals} bytes; {disk.f_bavail * disk.f_frsize} free; {status('d/t').get('storage_trouble')}")
