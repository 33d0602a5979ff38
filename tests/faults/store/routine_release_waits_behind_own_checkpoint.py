"""A truck fetched a 1 MB bundle whole. Its disk fills up, and a routine release replaces the bundle with another of 300 KB.
The old checkpoint's room is enough for it. Right: it is activated. In the control the daemon was restarted before the disk filled.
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
    must,
    need,
    private_mounts,
    publish,
    shown,
    status,
    stop,
    tmpfs,
    until,
    up,
)

private_mounts()
tmpfs("d", "16m")
fleet("--mtu 1200")
publish("maps", os.urandom(1000000))
issuer()
must("device init d/t --trust trust.json")
d = device("d/t")
need(until(lambda: active("d/t", "maps"), 60), "no delivery")
time.sleep(3)
if CONTROL:
    stop(d)
    device("d/t")
    up("d/t")
    time.sleep(3)
os.system("cat /dev/zero > d/logs 2>/dev/null; truncate -s -100000 d/logs")
new = os.urandom(300000)
publish("maps", new)
ok = until(lambda: active("d/t", "maps") == new, 60)
t = status("d/t")
done(ok, f"maps is {shown('d/t', 'maps')['state']}; evictions {t['counters']['evictions']}; cache {sorted(os.path.getsize('d/t/cache/' + f) for f in os.listdir('d/t/cache'))}; {t.get('storage_trouble')}")
