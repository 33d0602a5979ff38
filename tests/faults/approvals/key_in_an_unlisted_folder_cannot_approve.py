"""Bob's key and share are in a folder of root's with mode 0711, so he can read them but cannot list it or write there.
`approve` opens that folder to lock it, and fails.
Right: as in c853730, he signs the revocation, with a warning about the diary. With --control the mode is 0755.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import shutil

from rigs.approvers import attempt, begin, give_to_panel, propose
from rigs.wires import BIN, CONTROL, done, fleet, need

BOB = 65534
fleet(), give_to_panel("rev"), os.mkdir("private"), os.chmod(".", 0o777)
for name in glob.glob("bob*"):
    os.chown(shutil.move(name, "private"), BOB, BOB)
os.chmod("private", 0o755 if CONTROL else 0o711)
# The program may be in a folder that Bob cannot enter.
as_bob = dict(user=BOB, group=BOB, executable=shutil.copy(BIN, "./program"))
need(propose("rev", b"deny 17\n").returncode == 0 and begin("proposal").poll() is None, "Alice does not wait")
need(attempt("approve proposal", **as_bob).returncode == 0, "Bob cannot read the proposal")
r = attempt("approve proposal --key private/bob --yes", **as_bob)
done(r.returncode == 0, f"Bob's command exits with {r.returncode}: {r.stderr.strip()}")
