"""Right: a routine job that replaces a dropped delegate's revocation is at least a conflict once the gateway is heard (I6, I7).
The class is taken back and a routine job publishes it while the link to the gateway is down. Then the link comes up.
With --control the link comes up before the job.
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


must(f"issuer rotate A --remove {key}")
if CONTROL:
    connect()
job = run(f"issuer publish A maps {write(rules('routine'))}")
if not CONTROL:
    connect()
time.sleep(10)
status, is_undone = run("issuer status A"), active("gateway", "maps") != rules("revocation")
done(not is_undone or status.returncode, f"the job exits {job.returncode}; undone: {is_undone}; status exits {status.returncode} {last(status)}")
