"""A root's holder still has 0.2.0 on the offline machine, and the fleet has had a revocation. Right (K4, O1): the holder can sign a
plain rotation. With --control the release is routine.
Usage: earlier_holder_cannot_sign_a_rotation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import subprocess

from rigs.wires import BIN, CONTROL, done, fleet, need, publish

EARLIER = os.environ.get("DRIFTCAST_8E85C00")
need(EARLIER, "set DRIFTCAST_8E85C00")
fleet()
os.rename(*glob.glob("iss/keys/root*"), "root.key")
publish("rev", b"deny driver 7\n", "" if CONTROL else "--urgent")
subprocess.run([BIN, "issuer", "rotate", "iss"], capture_output=True, timeout=120)
need(os.path.exists("iss/next-root"), "no root was proposed")
signed = subprocess.run([EARLIER, *"issuer sign iss/next-root --key root.key".split()], capture_output=True, text=True, timeout=120)
done(signed.returncode == 0, signed.stderr.strip() or "the holder has signed")
