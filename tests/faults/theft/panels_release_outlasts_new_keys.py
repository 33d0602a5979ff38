"""A class needs two approvers, and a truck runs 0.2.0. The keys are rotated, and then revoked.
Right: the truck's release stays current and confirmed, with no approver. The class keeps its panel, whose next release arrives.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess

from rigs import wires
from rigs.panels import make_panel, publish_approved
from rigs.wires import device, done, fleet, has, issuer, need, publish, run, status, until

THIS, EARLIER = wires.BIN, os.environ.get("DRIFTCAST_8E85C00", "")
need(os.path.isfile(EARLIER), "DRIFTCAST_8E85C00 must name the earlier program")


def earlier(action, *args):
    wires.BIN = EARLIER
    outcome, wires.BIN = action(*args), THIS
    return outcome


def is_confirmed(epoch):
    report = earlier(status, "old")
    is_well = lambda it: it["state"] == "current" and it["confirmed_age_s"] < it["age_s"]
    return report["epoch"] == epoch and len(report["classes"]) == 2 and all(map(is_well, report["classes"].values()))


def refusal(line):
    outcome = subprocess.run([THIS, *line.split()], capture_output=True, text=True)
    return outcome.stderr if outcome.returncode else ""


fleet()
make_panel()
publish("maps", b"road 1\n")
run("issuer rotate iss --panel people=list")
publish_approved("iss", "list", b"deny 17\n")
issuer("udp://127.0.0.1:7400?peer=127.0.0.1:7401")
earlier(device, "old", "udp://127.0.0.1:7401?peer=127.0.0.1:7400")
for epoch, verb in enumerate(["status", "rotate", "revoke"], 2):
    run(f"issuer {verb} iss")
    run("issuer status iss")
    if not until(lambda epoch=epoch: is_confirmed(epoch), 130):
        done(False, f"after {verb}, the truck has {earlier(status, 'old')['classes']}")

publish("maps", b"road 1\n", "--urgent")
if refusal("issuer status iss") or "needs 2 approvers" not in refusal("issuer publish iss list in --urgent"):
    done(False, "the class has lost its panel")
publish_approved("iss", "list", b"deny 18\n")
done(until(lambda: has("old", "list", b"deny 18\n"), 60), "the truck is to get the panel's next release")
