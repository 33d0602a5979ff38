"""A class needs two approvers. 3f2bd40, which knows no panels, proposes the next root, which would let the release key sign that class.
Right: this program neither signs nor accepts that root, and its own rotation then works.
Usage: earlier_programs_root_is_signed_without_panel.py DRIFTCAST, with DRIFTCAST_3F2BD40 set.  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import subprocess

from rigs.panels import make_panel
from rigs.wires import BIN, done, fleet, need, run

EARLIER = os.environ.get("DRIFTCAST_3F2BD40", "")
need(os.path.isfile(EARLIER), "DRIFTCAST_3F2BD40 must name the earlier program")


def refusal(program, line):
    outcome = subprocess.run([program, *line.split()], capture_output=True, text=True)
    return outcome.stderr if outcome.returncode else ""


fleet()
make_panel()
os.rename(glob.glob("iss/keys/root-*")[0], "root.key")
run("issuer rotate iss --key root.key --panel people=list")
need("signatures are missing" in refusal(EARLIER, "issuer rotate iss"), "the earlier program proposed no root")
SIGN = "issuer sign iss/next-root --key root.key"
if "one key" not in refusal(BIN, SIGN):
    done(False, "`sign` took a root that has lost its panel")
need(not refusal(EARLIER, SIGN), "the earlier program did not sign")
if "one key" not in refusal(BIN, "issuer accept iss iss/next-root"):
    done(False, "`accept` took a root that has lost its panel")
run("issuer rotate iss --key root.key")
done("needs 2 approvers" in refusal(BIN, "issuer publish iss list trust.json --urgent"), "the class is to keep its panel")
