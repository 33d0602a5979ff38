"""An urgent proposal is approved just after a restore, and is not submitted. A revocation replaces it, and the issuer is restored again, from a
backup of before or after the first restore. The old file is submitted as it is, and with a new proposal's list of restores.
Right: it is refused each time, and a new proposal goes out. With --control the first restore is left out.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.approvers import attempt
from rigs.offices import copy, remove
from rigs.proposals import Proposal, approved, panels_fleet
from rigs.wires import CONTROL, done, run


def restore(backup):
    remove("iss.floor"), copy(backup, "iss"), attempt("issuer status iss")


def by_others(path, data):
    """As if another two of a larger panel signed next."""
    os.remove("alice.diary"), os.remove("bob.diary")
    return approved(path, data)


panels_fleet(), run("issuer submit iss " + approved("first", b"deny 1"))
copy("iss", "earlier"), CONTROL or restore("earlier")
old, passed = Proposal(approved("old", b"deny 1 2")), []
copy("iss", "later"), run("issuer submit iss " + by_others("revocation", b"deny 1 17"))
for backup in ("earlier", "later"):
    for file in ("old", "carried"):
        restore(backup), run("issuer publish iss rev in --urgent --propose new")
        old.restores = Proposal("new").restores
        old.save("carried")
        if attempt(f"issuer submit iss {file}").returncode == 0:
            passed.append(f"`{file}` on the {backup} backup")
run("issuer submit iss " + by_others("again", b"deny 1 17 18"))
done(not passed, f"published over a forgotten revocation: {passed}")
