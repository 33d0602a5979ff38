"""A rotation is proposed. While it waits for its signature, a revocation is published, and then a routine release that a truck rejects.
The root is then accepted. Right (B5, D3): the issuer's parcel brings the revocation. With --control the proposal comes after both.
Usage: waiting_root_buries_a_later_revocation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import subprocess

from rigs.successors import BROKEN, CHECKED, REVOKED, begin, carry, judge
from rigs.wires import BIN, CONTROL, need, publish, run


def propose():
    subprocess.run([BIN, "issuer", "rotate", "iss"], capture_output=True, timeout=120)
    need(os.path.exists("iss/next-root"), "no root was proposed")


begin("truck")
os.rename(*glob.glob("iss/keys/root*"), "root.key")
if not CONTROL:
    propose()
publish("rev", REVOKED, "--urgent")
publish("rev", BROKEN)
if CONTROL:
    propose()
run("issuer sign iss/next-root --key root.key")
run("issuer accept iss iss/next-root")
carry("issuer export iss", "truck", CHECKED)
judge("truck", wait_s=1)
