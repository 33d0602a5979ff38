"""Right: a restored issuer that runs beside a gateway hears the revocation which it has forgotten, and refuses a routine publication.
The issuer is restored from a whole backup, without its floor, and rotates. As docs/runbooks.md says, `issuer run` is started, the operator waits
for "doubt":"none" (and 70 s more), and publishes the class again. Nothing asks for --urgent, the revocation is undone, and no alarm comes.
With --control the backup has only `keys`, `settings.json` and `trust.json`.
Usage: restored_and_rotated_issuer_never_hears_revocation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import json
import os
import shutil
import time

from rigs.bucket import CONTROL, active, device, done, last, link, must, need, publish, rules, run, start, until, write

must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", "."), shutil.move(glob.glob("A/keys/root-*")[0], "root.key")
must("issuer rotate A --key root.key")
publish("A", rules(), cls="other"), publish("A", rules("old"))
shutil.copytree("A", "backup", ignore=shutil.ignore_patterns("catalog", "payloads") if CONTROL else None)
publish("A", rules("revocation"), "--urgent")
must("device init gateway --trust trust.json"), must("issuer export A parcel"), must("device import gateway parcel")
shutil.rmtree("A"), shutil.rmtree("A.floor"), os.rename("backup", "A")
must("issuer rotate A --key root.key")
publish("A", rules("again"), "--urgent", cls="other")
start(f"issuer run A {link(7000, 7001)}")
time.sleep(2)
device("gateway", 7001, 7000)
need(until(lambda: active("gateway", "other") == rules("again"), 30), "the gateway has no contact")
need(until(lambda: json.loads(run("issuer status A --json").stdout)["doubt"] == "none", 30), "the doubt stays")
time.sleep(int(os.environ.get("WAIT_S", 70)))
job = run(f"issuer publish A rev {write(rules('routine'))}")
is_undone = until(lambda: active("gateway") != rules("revocation"), 10)
time.sleep(12)
status = run("issuer status A")
# A restored issuer refuses the job in any case, so only these words show that it has heard the revocation.
has_heard = "could undo the urgent version" in job.stderr
done(has_heard and not is_undone, f"the routine job exits {job.returncode}; the revocation is {'undone' if is_undone else 'kept'}; status exits {status.returncode} {last(status)}")
