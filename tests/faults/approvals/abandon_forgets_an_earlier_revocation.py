"""Both approvers sign a revocation, which is published, and then a second, which is given up. The issuer goes back to a
snapshot from before both, and proposes again. `approve` names only the second, so they rightly abandon that.
Right: they are still refused, since the proposal also starts from before the first, which they signed and did not abandon.
With --control the second revocation is proposed but never signed.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import re
import shutil

from rigs.approvers import approve, give_to_panel, propose, release
from rigs.wires import CONTROL, done, fleet, need, read, run


def carry():
    run("issuer export iss parcel"), run("device import truck parcel")
    return read("truck/active/rev")


fleet(), run("device init truck --trust trust.json"), give_to_panel("rev"), release("rev", b"deny 1\n")
for name in ("iss", "iss.floor"):
    shutil.move(name, name + ".snapshot"), shutil.copytree(name + ".snapshot", name)
release("rev", b"deny 1\ndeny 17\n")
need(b"deny 17" in carry(), "the truck lacks the first revocation")
need(propose("rev", b"deny 1\ndeny 17\ndeny 81\n").returncode == 0, "the second proposal")
second = max(map(int, re.findall(r"\b\d{12,20}\b", run("approve proposal"))))
need(CONTROL or approve()[0], "the second approval")
for name in ("iss", "iss.floor"):
    shutil.rmtree(name), shutil.move(name + ".snapshot", name)
need(propose("rev", b"deny 1\ndeny 18\n").returncode == 0, "the third proposal")
need(not approve()[0], "without --abandon it is not refused either")
is_signed = approve(flags=f"--abandon {second}")[0]
if not is_signed:
    done(True, "the approvers are refused, though they have abandoned the second revocation")
run("issuer submit iss proposal")
done(False, f"--abandon of the second revocation let the first be undone unseen: the truck has {carry()}")
