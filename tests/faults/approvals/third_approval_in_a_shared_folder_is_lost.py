"""A panel needs three approvers. As the manual says for an emergency, the proposal is in a shared folder, and `submit --wait`
runs first. They approve one after the other. The two who wait then sign at once, and one overwrites the other's part.
Right: the revocation goes out with the last approval, each of five times. With --control the panel needs two.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import random

from rigs.approvers import begin, propose
from rigs.wires import CONTROL, done, fleet, need, run, start, until

NAMES = ["alice", "bob", "carol"]
signers = NAMES[: 2 if CONTROL else 3]
fleet(), run(f"panel init people --threshold {len(signers)} " + " ".join(f"{it}={run(f'issuer keygen {it}').strip()}" for it in NAMES))
for name in NAMES * 3:
    run(f"panel join people --key {name}")
run("issuer rotate iss --panel people=rev --allow-class maps")
rules = b"".join(b"deny %016x\n" % random.getrandbits(64) for _ in range(90_000))
for turn in range(1, 6):
    rules += b"deny %d\n" % turn
    need(propose("rev", rules).returncode == 0, "the proposal")
    submit = start("issuer submit iss proposal --wait")
    approvers = [begin("proposal", who=name) for name in signers]
    until(lambda: all(it.poll() is not None for it in approvers), 60)
    if not until(lambda: submit.poll() == 0, 30):
        left = run("approve proposal").splitlines()[-1]
        done(False, f"revocation {turn} does not go out; the approvers' exit codes are {[it.poll() for it in approvers]}: {left}")
done(True, "each revocation went out with its last approval")
