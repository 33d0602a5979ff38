"""A truck has 60% of a bundle, and is stopped with SIGTERM. For the first 20 s of its next start, which is out of anyone's reach, its
release cannot be read (strace injects EIO). With --journal, its saved symbols cannot.
Right: a read error is not damage, so its progress is soon what it was.
The control has no error.  Usage: SCRIPT DRIFTCAST [--journal] [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import sys
import time

from rigs.disks import DIR, device, device_that_cannot_read, done, fleet, must, need, publish, shown, start, stop, until

fleet()
publish("maps", os.urandom(1000000))
must("device init t --trust trust.json")
have = lambda: (shown("t", "maps").get("progress") or {}).get("have_bytes", 0)
i = start("issuer run iss --link udp://127.0.0.1:7400?rate=1Mbit")
d = device("t")
need(until(lambda: have() > 600000, 60), "no delivery")
stop(i)
time.sleep(1)
before = have()
stop(d)
[file] = glob.glob(f"{DIR}/t/cache/*." + ("journal" if "--journal" in sys.argv else "release"))
with device_that_cannot_read("t", file):
    time.sleep(20)
ok = until(lambda: have() >= before, 40)
done(ok, f"{before} bytes before the restart, and {have()} up to 40 s after the errors ended")
