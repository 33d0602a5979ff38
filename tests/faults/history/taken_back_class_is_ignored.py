"""Right: an issuer that hears a revocation in a class which it has taken back fails `issuer status`, and refuses a routine publication.
Only the delegate has ever published `maps`, and has carried a revocation to the gateway. The issuer takes the class back, and then the
link to the gateway comes up. Neither `rotate` nor `issuer status` names the class, which no new device can get, and a routine publication undoes the revocation.
With --control the link comes up before the class is taken back.
Usage: taken_back_class_is_ignored.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil
import time

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, rules, run, start, until, write


def connect():
    device("gateway", 7001, 7000)
    need(until(lambda: active("gateway", "other"), 30), "the gateway has no contact")
    time.sleep(15)


must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", rules(), cls="other")
start(f"issuer run A {link(7000, 7001)}")
key = must("issuer keygen maps.key").stdout.strip()
must(f"issuer rotate A --delegate {key}=maps")
must("issuer join D --trust A/trust.json --key maps.key")
publish("D", rules("revocation"), "--urgent", cls="maps")
must("device init gateway --trust trust.json"), must("issuer export D parcel"), must("device import gateway parcel")
if CONTROL:
    connect()
must(f"issuer rotate A --remove {key}")
time.sleep(2)
if not CONTROL:
    connect()
status = run("issuer status A")
job = run(f"issuer publish A maps {write(rules('routine'))}")
is_undone = until(lambda: active("gateway", "maps") != rules("revocation"), 10)
done(
    status.returncode and not is_undone,
    f"status exits {status.returncode} and {'names' if 'maps' in status.stdout + status.stderr else 'omits'} the class; "
    f"the routine job exits {job.returncode}; the revocation is {'undone' if is_undone else 'kept'}",
)
