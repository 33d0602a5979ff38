"""Right (docs/runbooks.md): if a gateway can be reached, `issuer run` ends a restored issuer's doubt, and it can revoke.
A rebuilt issuer rotated, had nothing to confirm in the new epoch, and then lost its floor, so the gateway has no heartbeat.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import json
import shutil
import time

from rigs.offices import active, done, key, last, link, must, need, publish, remove, run, start, stop, until


def has_heard():
    return json.loads(run("issuer status A --json").stdout)["doubt"] == "none"


must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", "."), shutil.move(key("A", "root"), "root.key")
publish("A", "rev", "allow 17")
must("device init gateway --trust trust.json")
daemon = start("issuer run A " + link(7001, 7002))
start("device run gateway --trust trust.json " + link(7002, 7001))
need(until(lambda: active("gateway", "rev"), 15), "no delivery")
time.sleep(2)
stop(daemon)
remove("A", "A.floor")
must("issuer join A --trust trust.json")
daemon = start("issuer run A " + link(7001, 7002))
need(until(has_heard, 15), "the rebuild failed")
must("issuer rotate A --key root.key --unheard")
need(until(lambda: json.loads(run("device status gateway --json").stdout)["epoch"] == 2, 15), "no new root")
time.sleep(2)
stop(daemon)
remove("A.floor")
start("issuer run A " + link(7001, 7002))
is_heard = until(has_heard, 30)
r = publish("A", "rev", "DENY 17", "--urgent", how=run)
done(is_heard and r.returncode == 0, f"the doubt has ended: {is_heard}; the revocation exits {r.returncode}: {last(r)}")
