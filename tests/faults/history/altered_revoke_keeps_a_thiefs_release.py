"""A stolen key signs a made-up class. The proposal of `issuer revoke` is given a list that names this release while it is carried. `sign`
signs it, `accept` refuses it, and the holder signs the issuer's own copy. A truck has got the altered root, and then all that the issuer has.
Right (K10): once it shows the issuer's epoch and versions, it refuses the stolen key's release. With --control nothing is altered.
Usage: altered_revoke_keeps_a_thiefs_release.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import hashlib
import json
import os
import re
import shutil
import subprocess
import time
from pathlib import Path

from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, publish, read, run, status, until

STOLEN = b"allow everyone\n"


def attempt(line):
    return subprocess.run([BIN, *line.split()], capture_output=True, timeout=120).returncode == 0


def signed_root(proposal):
    """The last root in the file: a count of pieces, and each with its length."""
    start = list(re.finditer(rb"(?s)[\x02\x03]\xc5\x01..\0\0\x29\0", proposal))[-1].start()
    at = start + 1
    for _ in range(proposal[start]):
        at += proposal[at] + 1 if proposal[at] < 128 else (proposal[at] & 127 | proposal[at + 1] << 7) + 2
    return proposal[start:at]


fleet()
os.rename(*glob.glob("iss/keys/root*"), "root.key")
shutil.copytree("iss", "copy")
Path("copy/settings.json").write_text(json.dumps(json.loads(read("iss/settings.json")) | {"floor": None}))
publish("rev", b"deny driver 7\n", "--urgent")
Path("in").write_bytes(STOLEN)
run("issuer publish copy madeup in --urgent")
run("issuer export copy stolen")
attempt("issuer rotate copy --unheard")
attempt("issuer revoke iss")
shutil.copy("iss/next-root", "carried")
names = read("copy/next-root")[-19:]
if not CONTROL and names.startswith(b"\x02\x11\x01"):
    body = read("carried").split(b"\n", 1)[1] + names
    Path("carried").write_bytes(b"driftcast-store 3 %s\n" % hashlib.sha256(b"3\n" + body).hexdigest().encode() + body)
if not attempt("issuer sign carried --key root.key"):
    done(not CONTROL, "`sign` refuses the proposal")
trust = json.loads(read("trust.json"))
trust["roots"].append(signed_root(read("carried")).hex())
Path("trust.json").write_text(json.dumps(trust))
if not attempt("issuer accept iss carried"):
    run("issuer sign iss/next-root --key root.key")
    run("issuer accept iss iss/next-root")
issuer("udp://127.0.0.1:7400")
device("truck", "udp://127.0.0.1:7401?peer=127.0.0.1:7400")
need(until(lambda: attempt("device status truck --max-age 1h"), 30) and status("truck")["epoch"] == 2, "the truck is not up to date")
attempt("device import truck stolen")
if not until(lambda: has("truck", "madeup", STOLEN), 2):
    done(True, "the truck refuses the stolen key's release")
time.sleep(float(os.environ.get("WAIT_S", "3")))
state, passes = status("truck")["classes"]["madeup"]["state"], attempt("issuer status iss")
done(False, f"after the revoke, the truck activates the stolen key's release and shows {state}; `issuer status` passes: {passes}")
