"""The issuer's keys are in a token, or with --control have a passphrase. A panel's revocation is submitted after a rotation, and another
from a directory that has lost what it kept on proposing, as on a second machine.
Right: both go out, and so does one that is proposed on an issuer that was rebuilt from its keys. It needs SoftHSM.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.approvers import attempt
from rigs.offices import remove
from rigs.proposals import approved, panels_fleet
from rigs.tokens import make_token
from rigs.wires import CONTROL, done, run

SECRET = "73915824"
os.environ.update(DRIFTCAST_PIN=SECRET, DRIFTCAST_PASSPHRASE=SECRET)


def submit(file):
    if (result := attempt(f"issuer submit iss {file}")).returncode:
        done(False, f"{file}: {result.stderr.strip()}")


panels_fleet("--passphrase" if CONTROL else f"--token {make_token(SECRET)}")
approved("rotated", b"deny 1"), run("issuer rotate iss"), submit("rotated")
approved("elsewhere", b"deny 1 2"), remove("iss/stand-ins"), submit("elsewhere")
os.rename("iss", "lost"), os.mkdir("iss"), remove("iss.floor"), os.remove("alice.diary"), os.remove("bob.diary")
for name in ("keys", "settings.json", "trust.json"):
    os.rename(f"lost/{name}", f"iss/{name}")
submit(approved("rebuilt", b"deny 1 2 3"))
done(True, "each revocation went out")
