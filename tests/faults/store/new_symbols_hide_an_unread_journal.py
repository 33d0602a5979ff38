"""A truck has 60% of a bundle. For the first seconds of its next start its saved symbols cannot be read, and a short contact brings a few more.
Right: a read error is not damage, so its progress is soon at least what it was. The control has no error.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import time

from rigs.disks import DIR, device, device_that_cannot_read, done, fleet, must, need, publish, shown, start, stop, until, up

fleet()
publish("maps", os.urandom(1000000))
must("device init t --trust trust.json")
have = lambda: (shown("t", "maps").get("progress") or {}).get("have_bytes", 0)
daemons = [start("issuer run iss --link udp://127.0.0.1:7400?rate=1Mbit"), device("t")]
need(until(lambda: have() > 600000, 60), "no delivery")
for daemon in daemons:
    stop(daemon)
before = have()
[journal] = glob.glob(f"{DIR}/t/cache/*.journal")
with device_that_cannot_read("t", journal):
    time.sleep(15)
    up("t")
    unread = have()
    contact = start("issuer run iss --link udp://127.0.0.1:7400?rate=64kbit&peer=127.0.0.1:7401")
    need(until(lambda: have() > unread, 60), "no contact")
    stop(contact)
    time.sleep(4)
ok = until(lambda: have() >= before, 60)
done(ok, f"{before} bytes before the restart, and {have()} up to 60 s after the errors ended")
