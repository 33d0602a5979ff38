"""Right: once a key is revoked, what it signs no longer counts. It must not fail `issuer status`, or use up the issuer's classes.

The operator follows docs/runbooks.md for a thief on the issuer's machine: rebuild, revoke, publish again. Status passes. Afterwards the thief
signs new classes with the revoked key, and sends them to the issuer's link. No device has them. With --control the issuer is not rebuilt.
Usage: revoked_key_makes_up_classes_on_rebuilt_issuer.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil
import time

from rigs.offices import CONTROL, done, key, last, link, must, publish, remove, run, start, stop

must("issuer init A --stamp-bits 8")
shutil.move(key("A", "root"), "root.key")
publish("A", "revocations", "deny 1")
shutil.copy("A/trust.json", "trust.json")
shutil.copy(key("A", "release"), "stolen.key")
if not CONTROL:
    remove("A", "A.floor")
    must("issuer join A --trust trust.json")
run("issuer revoke A --key root.key --unheard")
publish("A", "revocations", "deny 17", "--urgent")
start("issuer run A " + link(7001))
must("issuer status A")
for n in range(5):
    must(f"issuer join thief{n} --trust trust.json --key stolen.key")
    for i in range(60):
        publish(f"thief{n}", f"made-up-{n}-{i}", "allow the thief", "--urgent")
    thief = start(f"issuer run thief{n} --link=udp://127.0.0.1:7003?peer=127.0.0.1:7001&direction=send")
    time.sleep(4)
    stop(thief)
status, new = run("issuer status A"), publish("A", "permits", "deny 17", "--urgent", how=run)
done(
    status.returncode == new.returncode == 0,
    f"issuer status exits {status.returncode} and lists {status.stdout.count('made-up')} made-up classes; "
    f"publishing a new class exits {new.returncode}: {last(new) if new.returncode else ''}",
)
