"""An urgent proposal is approved but not submitted, a revocation replaces it, and the issuer is restored from before both. `submit` refuses the old
proposal. A carrier with no key copies one unsigned field into it from a new proposal. Right: it is still refused. With --control it is not changed.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess

from rigs.offices import copy, remove
from rigs.proposals import Proposal, approved, panels_fleet
from rigs.wires import BIN, CONTROL, device, done, issuer, read, run, until

code = lambda line: subprocess.run([BIN, *line.split()], capture_output=True).returncode
panels_fleet()
run("issuer submit iss " + approved("first", b"deny 1"))
copy("iss", "backup")
old = Proposal(approved("old", b"deny 1 2"))
os.remove("alice.diary"), os.remove("bob.diary")  # As if another two of a larger panel signed next.
run("issuer submit iss " + approved("revocation", b"deny 1 17"))
remove("iss.floor"), copy("backup", "iss"), code("issuer status iss")
run("issuer publish iss rev in --urgent --propose new")
if not CONTROL:
    old.restores = Proposal("new").restores
old.save("carried")
submit = subprocess.run([BIN, *"issuer submit iss carried".split()], capture_output=True, text=True)
if submit.returncode:
    done(True, submit.stderr.strip())
issuer("udp://127.0.0.1:7000"), device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7000")
passes = until(lambda: code("device status truck --max-age 1h") == 0, 70)
done(False, f"it was published; a truck has {read('truck/active/rev')}, --max-age passes: {passes}; status exits with {code('issuer status iss')}")
