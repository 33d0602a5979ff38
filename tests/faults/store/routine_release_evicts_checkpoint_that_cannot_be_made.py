"""A truck has a revocation active that came as a patch. Its disk is full for a few seconds, in which a routine patch of 4 bytes to another
class arrives over a slow link. Then the disk is emptied. Out of the issuer's reach, the truck meets a newcomer.
Right: the newcomer gets the revocation. In the control the disk is never full.
Usage: SCRIPT DRIFTCAST [--long] [--control].  Exit 0: right; 1: fault; 2: could not test."""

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
tmpfs("d", "16m")
fleet("--mtu 1200")
rev, maps = os.urandom(1000000), os.urandom(300000)
publish("rev", rev)
publish("maps", maps)
i = issuer()
for name in "d/t", "n":
    must(f"device init {name} --trust trust.json")
device("d/t")
need(until(lambda: active("d/t", "rev") and active("d/t", "maps"), 60), "no delivery")
rev = rev[:5000] + b"DENY 17" + rev[5007:]
publish("rev", rev, "--urgent")
need(until(lambda: active("d/t", "rev") == rev, 60), "no revocation")
time.sleep(3)
stop(i)
i = start("issuer run iss --link udp://127.0.0.1:7400?rate=64kbit&peer=127.0.0.1:7401", log="iss.log")
if not CONTROL:
    os.system("cat /dev/zero > d/logs 2>/dev/null; truncate -s -100000 d/logs")
first = shown("d/t", "maps")["version"]
maps += b"more"
publish("maps", maps)
need(until(lambda: shown("d/t", "maps")["newest_version"] != first, 60), "no contact")
until(lambda: active("d/t", "maps") == maps, 10)
stop(i)
os.system("rm -f d/logs")
need(until(lambda: active("d/t", "maps") == maps, 30), "the patch was not taken")
device("n", port=7402, peer=7401)
wait = 660 if "--long" in sys.argv else 60
ok = until(lambda: active("n", "rev") == rev, wait)
t, s = status("d/t"), shown("n", "rev")
done(ok, f"after up to {wait} s the newcomer's rev is {s['state']} {s['progress']}; the truck's is {t['classes']['rev']['state']}; "
     f"evictions {t['counters']['evictions']}; trouble: {t.get('storage_trouble')}")
