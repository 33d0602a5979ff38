"""Right: a rebuilt issuer that runs beside two gateways hears the revocation that one of them has, and refuses a routine publication.
The issuer's disk is lost, and it is rebuilt by `join` and `rotate`. A gateway that missed the revocation connects first, and then one that has it.
The routine publication undoes the revocation, and no alarm comes.
With --control the gateways connect in the other order.
Usage: stale_gateway_hides_revocation_after_rebuild.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import shutil
import time

from rigs.bucket import CONTROL, active, device, done, last, link, must, need, publish, rules, run, start, until, write

must("issuer init A --stamp-bits 8")
shutil.move(glob.glob("A/keys/root-*")[0], "root.key")
must("issuer rotate A --key root.key")
publish("A", rules("first"))
shutil.copy("A/trust.json", ".")
for name, flags in ("stale", ""), ("fresh", "--urgent"):
    publish("A", rules(name), flags)
    must(f"device init {name} --trust trust.json"), must("issuer export A parcel"), must(f"device import {name} parcel")
shutil.rmtree("A"), shutil.rmtree("A.floor")
must("issuer join A --trust trust.json"), must("issuer rotate A --key root.key")
publish("A", rules(), "--urgent", cls="other")
start(f"issuer run A {link(7000, 7001, 7002)}")
for port, name in enumerate(("fresh", "stale") if CONTROL else ("stale", "fresh"), 7001):
    device(name, port, 7000)
    need(until(lambda name=name: active(name, "other"), 30), "a gateway has no contact")
    time.sleep(5)
time.sleep(int(os.environ.get("WAIT_S", 70)))
job = run(f"issuer publish A rev {write(rules('routine'))}")
is_undone = until(lambda: active("fresh") != rules("fresh"), 10)
time.sleep(12)
status = run("issuer status A")
# A restored issuer refuses the job in any case, so only these words show that it has heard the revocation.
has_heard = "could undo the urgent version" in job.stderr
done(has_heard and not is_undone, f"the routine job exits {job.returncode}; the revocation is {'undone' if is_undone else 'kept'}; status exits {status.returncode} {last(status)}")
