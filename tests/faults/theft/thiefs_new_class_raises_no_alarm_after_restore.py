"""Right (docs/runbooks.md): a release that the issuer's key signed and its log lacks makes `issuer status` fail,
as a suspected theft or, with a key from before a restore, as a conflict.

The issuer once lost its floor, and has published its only class again, so it shows no doubt. A thief then signs a class that the
issuer never published. A gateway activates it, and the issuer hears it. With --control the floor was never lost.
Usage: thiefs_new_class_raises_no_alarm_after_restore.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil
import time

from rigs.offices import CONTROL, active, done, key, link, must, need, publish, remove, run, start, until

must("issuer init A --stamp-bits 8")
publish("A", "revocations", "deny 17")
if not CONTROL:
    remove("A.floor")
publish("A", "revocations", "deny 17, 18", "--urgent" if CONTROL else "--unheard")
shutil.copy("A/trust.json", "trust.json")
must("device init gateway --trust trust.json")
start("device run gateway --trust trust.json " + link(7002, 7001))
start("issuer run A " + link(7001, 7002))
need(until(lambda: active("gateway", "revocations"), 30), "no delivery")
need("warning" not in must("issuer status A").stderr, "the issuer still has a doubt")
must(f"issuer join thief --trust trust.json --key {key('A', 'release')}")
publish("thief", "permits", "allow the thief", "--urgent")
must("issuer export thief parcel")
must("device import gateway parcel")
need(until(lambda: "permits" in run("issuer status A").stdout, 30), "the issuer did not hear the thief")
time.sleep(3)
r = run("issuer status A")
said = [line for line in r.stdout.splitlines() if "permits" in line]
done(r.returncode != 0, f"the gateway has {active('gateway', 'permits')!r}; issuer status exits {r.returncode}: {said}")
