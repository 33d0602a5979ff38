"""An operator gives a panel's key to `rotate --delegate` or `--add-root-key`, although nobody has that key whole.
Right: each is refused, and the panel can still revoke. With --control the key is an ordinary one, and is taken.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import re

from rigs.approvers import attempt, give_to_panel, release
from rigs.wires import CONTROL, done, fleet, run

fleet(), give_to_panel("rev")
key = run("issuer keygen other").strip() if CONTROL else re.search("[0-9a-f]{64}", run("panel join people --key alice"))[0]
for flags in [f"--delegate {key}=maps"] + ([] if CONTROL else [f"--delegate {key}=rev", f"--add-root-key {key}"]):
    rotate = attempt(f"issuer rotate iss {flags}")
    if not (rotate.returncode == 0 if CONTROL else rotate.returncode and "is a panel's key" in rotate.stderr):
        done(False, f"rotate {flags} exits with {rotate.returncode}: {rotate.stderr.strip()}")
release("rev", b"deny 17\n")
done(True, "the panel's revocation went out")
