"""The proposer, the two approvers and the submitter each run this program or 0.2.0, and a truck runs 0.2.0.
Right: each revocation reaches the truck.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import subprocess

from rigs.approvers import give_to_panel
from rigs.offices import earlier
from rigs.wires import BIN, done, fleet, need, procs, read, run, until

NEW, OLD = BIN, earlier("DRIFTCAST_8E85C00")


def call(program, line):
    result = subprocess.run([program, *line.split()], capture_output=True, text=True, timeout=120)
    result.returncode == 0 or done(False, f"{line}: {result.stderr.strip()}")
    return result.stdout


fleet(), give_to_panel("rev"), call(OLD, "device init truck --trust iss/trust.json")
CASES = [(NEW, NEW, NEW, NEW), (NEW, NEW, OLD, NEW), (NEW, OLD, NEW, NEW), (NEW, NEW, NEW, OLD), (OLD, OLD, OLD, NEW), (OLD, NEW, NEW, OLD)]
for turn, (proposer, alice, bob, submitter) in enumerate(CASES):
    open("in", "w").write(f"deny {turn}\n")
    call(proposer, "issuer publish iss rev in --urgent --propose proposal")
    unsigned = read("proposal")
    procs.append(first := subprocess.Popen([alice, *"approve proposal --key alice --yes".split()], stdout=subprocess.DEVNULL))
    need(until(lambda unsigned=unsigned: read("proposal") != unsigned, 60), "alice does not approve")
    call(bob, "approve proposal --key bob --yes")
    need(first.wait(60) == 0, "alice did not finish")
    call(submitter, "issuer submit iss proposal"), run("issuer export iss parcel"), call(OLD, "device import truck parcel")
    if read("truck/active/rev") != read("in"):
        done(False, f"case {turn}: the truck has {read('truck/active/rev')}")
done(True, "every revocation arrived")
