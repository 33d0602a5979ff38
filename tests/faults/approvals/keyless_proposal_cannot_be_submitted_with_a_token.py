"""The release key is in a token. A CI runner that has joined the bucket with no key proposes a revocation, and the panel approves it.
Right: the machine that has the token submits it. With --control the release key is in a file. It needs SoftHSM.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.approvers import approve, attempt, propose
from rigs.bucket import Door
from rigs.proposals import panels_fleet
from rigs.tokens import make_token
from rigs.wires import CONTROL, done, need, run

PIN, STATE = "73915824", "--state s3://fleet/i"
os.environ.update(Door("iss").env, DRIFTCAST_PIN=PIN)
panels_fleet(STATE if CONTROL else f"{STATE} --token {make_token(PIN)}")
run(f"issuer join runner {STATE} --trust iss/trust.json")
need(propose("rev", b"deny 17", at="runner").returncode == 0 and approve()[0], "the proposal was not approved")
submit = attempt("issuer submit iss proposal")
done(submit.returncode == 0, f"submit exits with {submit.returncode}: {submit.stderr.strip()}")
