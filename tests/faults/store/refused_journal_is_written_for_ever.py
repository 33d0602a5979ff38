"""A truck's disk has 900 KB free, and a routine release of 3 MB arrives that cannot fit. Right: as a refused routine update is written again
only when the disk reports more room, the daemon soon stops writing. In the control the disk has room.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.disks import CONTROL, active, device, done, fleet, issuer, must, need, private_mounts, publish, shown, stop, tmpfs, until

private_mounts()
tmpfs("d", "16m")
fleet("--mtu 1200")
publish("maps", "maps 1")
i = issuer()
must("device init d/t --trust trust.json")
d = device("d/t")
need(until(lambda: active("d/t", "maps"), 60), "no delivery")
time.sleep(3)
os.system("cat /dev/zero > d/logs 2>/dev/null; truncate -s " + ("0" if CONTROL else "-900000") + " d/logs")
publish("maps", os.urandom(3000000))
time.sleep(15)
stop(i)
written = lambda: int(open(f"/proc/{d.pid}/io").read().split("wchar:")[1].split()[0])
before = written()
time.sleep(30)
done(written() - before < 100000, f"it wrote {written() - before} bytes in 30 idle seconds; maps is {shown('d/t', 'maps')['state']} {shown('d/t', 'maps')['progress']}")
