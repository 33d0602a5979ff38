"""Right: a dropped delegate's revocation that is heard afterwards stops routine publications (I6).
The delegate is removed by a plain rotation, and the issuer's own key is revoked later. Then the link to the gateway comes up.
With --control the revoke comes before the removal.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil
import time

from rigs.bucket import CONTROL, active, device, done, last, link, must, need, publish, rules, run, start, until, write

must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", rules(), cls="other")
start(f"issuer run A {link(7000, 7001)}")
key = must("issuer keygen maps.key").stdout.strip()
must(f"issuer rotate A --delegate {key}=maps")
must("issuer join D --trust A/trust.json --key maps.key")
publish("D", rules("revocation"), "--urgent", cls="maps")
must("device init gateway --trust trust.json"), must("issuer export D parcel"), must("device import gateway parcel")


def connect():
    device("gateway", 7001, 7000)
    need(until(lambda: active("gateway", "other"), 30), "the gateway has no contact")
    time.sleep(20)


for step in ("revoke A", f"rotate A --remove {key}")[:: 1 if CONTROL else -1]:
    must(f"issuer {step}")
connect()
before = run("issuer status A")
job = run(f"issuer publish A maps {write(rules('routine'))}")
is_undone = until(lambda: active("gateway", "maps") != rules("revocation"), 10)
time.sleep(8)
done(not is_undone, f"status exits {before.returncode}, the job {job.returncode}, status then {run('issuer status A').returncode}; undone: {is_undone}. {last(before)}")
