"""The proposer, the two approvers and the submitter each run this program or c853730, and a truck runs 3f2bd40.
Right: each revocation reaches the truck. A file that c853730 wrote is signed only with --unsealed. Without that flag, c853730 finds no
part of this program's in the file, so no carrier can add them up.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import subprocess

from rigs.approvers import attempt, give_to_panel
from rigs.offices import earlier
from rigs.wires import BIN, done, fleet, need, procs, read, run, until

NEW, OLD, TRUCK = BIN, earlier("DRIFTCAST_C853730"), earlier("DRIFTCAST_3F2BD40")
OPEN = "--unsealed"


def call(program, line):
    result = subprocess.run([program, *line.split()], capture_output=True, text=True, timeout=120)
    result.returncode == 0 or done(False, f"{line}: {result.stderr.strip()}")
    return result.stdout


fleet(), give_to_panel("rev"), call(TRUCK, "device init truck --trust iss/trust.json")
CASES = [
    (NEW, (NEW, ""), (NEW, ""), NEW, "back to alice, bob"),
    (NEW, (NEW, ""), (OLD, ""), NEW, "back to alice"),
    (NEW, (OLD, ""), (NEW, OPEN), NEW, "Publish it"),
    (NEW, (NEW, OPEN), (NEW, OPEN), OLD, "Publish it"),
    (OLD, (OLD, ""), (OLD, ""), NEW, "Publish it"),
    (OLD, (NEW, OPEN), (NEW, OPEN), OLD, "Publish it"),
]
for turn, (proposer, (alice, alices), (bob, bobs), submitter, visible) in enumerate(CASES):
    open("in", "w").write(f"deny {turn}\n")
    call(proposer, "issuer publish iss rev in --urgent --propose proposal")
    unsigned = read("proposal")
    procs.append(first := subprocess.Popen([alice, *f"approve proposal --key alice --yes {alices}".split()], stdout=subprocess.DEVNULL))
    need(until(lambda unsigned=unsigned: read("proposal") != unsigned, 60), "alice does not approve")
    if OLD in (proposer, alice) and bob == NEW and OPEN not in attempt("approve proposal --key bob --yes").stderr:
        done(False, f"case {turn}: bob was not stopped from signing a file without a seal")
    call(bob, f"approve proposal --key bob --yes {bobs}")
    need(first.wait(60) == 0, "alice did not finish")
    if visible not in (shown := call(OLD, "approve proposal").splitlines()[-1]):
        done(False, f"case {turn}: without a key, c853730 reads: {shown}")
    call(submitter, "issuer submit iss proposal"), run("issuer export iss parcel"), call(TRUCK, "device import truck parcel")
    if read("truck/active/rev") != read("in"):
        done(False, f"case {turn}: the truck has {read('truck/active/rev')}")
done(True, "every revocation arrived")
