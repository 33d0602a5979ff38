"""A revocation is approved with --next-root, and that root is given up. The same bundle is approved under the present root,
and published. The approvers are then refused the next revocation, because it "starts from before" the first, which is untrue.
Right: as in c853730, they sign it without --abandon. With --control the first proposal has no --next-root.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os

from rigs.approvers import approve, attempt, give_to_panel, propose, release
from rigs.wires import CONTROL, done, fleet, need, run

fleet(), give_to_panel("rev"), release("rev", b"deny 1\n")
os.rename(*glob.glob("iss/keys/root*.key"), "root.key")
attempt("issuer rotate iss --new-stamp-bits 9"), run("issuer sign iss/next-root --key root.key")
r = propose("rev", b"deny 1\ndeny 17\n", flags="--urgent" + ("" if CONTROL else " --next-root iss/next-root"))
need(r.returncode == 0 and approve()[0], f"the first approval: {r.stderr}")
os.remove("iss/next-root"), release("rev", b"deny 1\ndeny 17\n")
need(propose("rev", b"deny 1\ndeny 17\ndeny 18\n").returncode == 0, "the next proposal")
is_signed, shown = approve()
done(is_signed, shown.splitlines()[-1])
