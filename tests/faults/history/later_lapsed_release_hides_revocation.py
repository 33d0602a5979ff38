"""Right: a routine publication is refused while a neighbour of the issuer's daemon offers an urgent release that the log lacks.
As `own_lapsed_release_hides_revocation`, but the issuer's scheduled job publishes the class once more after the delegate's carried revocation,
while the link to the gateway is down. The issuer takes the class back, its daemon restarts, and the link comes up and stays up.
With --control the scheduled job runs before the revocation.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import time

from rigs.bucket import CONTROL, active, device, done, last, link, must, need, publish, rules, run, start, stop, until, write

must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", rules(), cls="other"), publish("A", rules("the issuer's"), cls="maps")
daemon = start(f"issuer run A {link(7000, 7001)}")
key = must("issuer keygen maps.key").stdout.strip()
must(f"issuer rotate A --delegate {key}=maps")
must("issuer join D --trust A/trust.json --key maps.key")
for step in ("job", "revocation") if CONTROL else ("revocation", "job"):
    publish("D" if step == "revocation" else "A", rules(step), "--urgent" * (step == "revocation"), cls="maps")
    time.sleep(1)
must("device init gateway --trust trust.json"), must("issuer export D parcel"), must("device import gateway parcel")
time.sleep(2)
rotation = must(f"issuer rotate A --remove {key}")
time.sleep(2)
stop(daemon)
start(f"issuer run A {link(7000, 7001)}")
time.sleep(2)
device("gateway", 7001, 7000)
need(until(lambda: active("gateway", "other"), 30), "the gateway has no contact")
time.sleep(int(os.environ.get("WAIT_S", 70)))
need(active("gateway", "maps") == rules("revocation"), "the gateway lacks the revocation")
before = run("issuer status A")
job = run(f"issuer publish A maps {write(rules('routine'))}")
is_undone = until(lambda: active("gateway", "maps") != rules("revocation"), 10)
time.sleep(12)
status = run("issuer status A")
done(not is_undone, f"the routine job exits {job.returncode}; the revocation is {'undone' if is_undone else 'kept'}; status exits {status.returncode} {last(status)}; before: {last(before)}")
