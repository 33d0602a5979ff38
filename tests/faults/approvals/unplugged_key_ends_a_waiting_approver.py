"""Alice's key is on a stick. She starts `approve`, is told to leave it running, and puts the stick away, so its folder is gone.
When the file comes back from Bob, her command fails to lock that folder and ends. Both must approve the revocation again.
Right: as in c853730, she signs with a warning about the diary, or goes on waiting until the stick is back.
With --control the stick stays in.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import shutil

from rigs.approvers import attempt, give_to_panel, propose
from rigs.wires import CONTROL, done, fleet, need, read, run, start, until

fleet(), give_to_panel("rev"), os.mkdir("stick")
for name in glob.glob("alice*"):
    shutil.move(name, "stick")
need(propose("rev", b"deny 17\n").returncode == 0, "the proposal")
alice = start("approve --yes proposal --key stick/alice")
need(until(lambda: b"Leave this running" in read("proposal.log"), 60), "Alice does not wait")
CONTROL or os.rename("stick", "drawer")
run("approve proposal --key bob --yes")
until(lambda: alice.poll() is not None, 5)
CONTROL or os.rename("drawer", "stick")
until(lambda: alice.poll() is not None, 30)
code, said = attempt("issuer submit iss proposal").returncode, read("proposal.log").decode().splitlines()[-1]
done(code == 0, f"submit exits with {code}, and Alice's command with {alice.poll()}: {said}")
