"""Right: a runner joins with `--key release-*.key`, although a rotation that was cut short has left a key that no root lists.
With --control there is no such rotation.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os

from rigs.bucket import CONTROL, Door, done, last, must, need, publish, rules, run

Door("A"), Door("R")
must("issuer init A --stamp-bits 8 --state s3://fleet/i")
os.rename(glob.glob("A/keys/root-*.key")[0], "root.key")
if not CONTROL:
    # Without the root key it stops where a killed one does: after saving its keys, and before its root is in force.
    run("issuer rotate A")
keys = glob.glob("A/keys/release-*.key")
need(len(keys) == 2 - CONTROL, "no spare key")
r = run(f"issuer join R --state s3://fleet/i --trust A/trust.json --key {' '.join(keys)}")
if r.returncode == 0:
    publish("R", rules(), "--urgent")
done(r.returncode == 0 and len(os.listdir("R/keys")) == 1, f"join exits {r.returncode}: {last(r)}")
