"""Right: a key that was revoked raises no alarm and makes up no class, also at an issuer that was rebuilt after the revocation.
With --control the issuer keeps its disk.
Usage: long_revoked_key_alarms_rebuilt_issuer.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.offices import CONTROL, done, key, last, link, must, publish, remove, run, start, until

must("issuer init A --stamp-bits 8"), shutil.move(key("A", "root"), "root.key"), publish("A", "rev", "deny 1")
must(f"issuer join T --trust A/trust.json --key {key('A', 'release')}"), must("issuer resume T")
must("issuer revoke A --key root.key --overrule")
if not CONTROL:
    shutil.copy("A/trust.json", "."), remove("A", "A.floor"), must("issuer join A --trust trust.json")
must("issuer rotate A --key root.key"), publish("A", "rev", "deny 2", "--urgent")
start(f"issuer run A {link(7001)}"), must("issuer status A")
publish("T", "extra", "allow all", "--urgent")
start(f"issuer run T {link(7004, 7001)}&direction=send&rate=1Mbit")
until(lambda: run("issuer status A").returncode, 10)
status = run("issuer status A")
done(not status.returncode, f"status exits {status.returncode}: {last(status)}")
