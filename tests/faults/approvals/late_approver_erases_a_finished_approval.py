"""Two of three approvers must sign a proposal in a shared folder. Carol is still reading it when Alice and Bob finish.
Her "yes" then writes the copy that she read over the finished one, and `submit` finds no approval.
Right: the approved proposal stays valid. With --control Carol answers "no".
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess

from rigs.approvers import approve, attempt, propose
from rigs.wires import BIN, CONTROL, done, fleet, need, procs, read, run, until

NAMES = ["alice", "bob", "carol"]
fleet(), run("panel init people " + " ".join(f"{it}={run(f'issuer keygen {it}').strip()}" for it in NAMES))
for name in NAMES * 3:
    run(f"panel join people --key {name}")
run("issuer rotate iss --panel people=rev --allow-class maps")
need(propose("rev", b"deny 17\n").returncode == 0, "the proposal")
(keyboard, terminal), log = os.openpty(), open("carol.log", "w")
procs.append(carol := subprocess.Popen([BIN, "approve", "proposal", "--key", "carol"], stdin=terminal, stdout=log, stderr=log))
need(until(lambda: b"deny 17" in read("carol.log"), 60), "Carol is shown nothing")
need(approve()[0], "Alice and Bob did not finish")
finished = read("proposal")
os.write(keyboard, b"no\n" if CONTROL else b"yes\n")
until(lambda: carol.poll() is not None or read("proposal") != finished, 30)
r = attempt("issuer submit iss proposal")
done(r.returncode == 0, f"after two approvals and Carol's answer, submit exits with {r.returncode}: {r.stderr.strip()}")
