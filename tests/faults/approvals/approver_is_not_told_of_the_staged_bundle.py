"""A class is given to a panel while a stage of trucks runs a bundle with one more ban. The first proposal ends that rollout.
`approve` compares it with the general bundle alone, and says nothing of the stage, so the ban goes unseen.
Right: something is refused, or the approver sees more than for a class without a rollout. With --control it is promoted first.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import re

from rigs.approvers import approve, attempt, propose
from rigs.panels import make_panel
from rigs.wires import CONTROL, done, fleet, need, publish, read, run


def carry():
    run("issuer export iss parcel"), run("device import truck parcel")
    return read("truck/active/rev")


def view(cls):
    if propose(cls, b"deny 1\ndeny 3\n", flags="").returncode or (shown := attempt("approve proposal")).returncode:
        return None
    return re.sub(rf"\(.*?\)|[0-9a-f]{{64}}|\d+|\b{cls}\b", "", shown.stdout + shown.stderr)


fleet(), run("device init truck --trust trust.json"), make_panel()
publish("plain", b"deny 1\n"), publish("rev", b"deny 1\n"), publish("rev", b"deny 1\ndeny 2\n", "--stage 99.99%")
CONTROL and run("issuer promote iss rev")
need(b"deny 2" in carry(), "the truck is outside the stage")
if attempt("issuer rotate iss --panel people=rev,plain --allow-class maps").returncode:
    done(True, "a class with a rollout cannot be given to a panel")
plain = view("plain")
need(plain, "the proposal for the other class is refused")
if view("rev") != plain:
    done(True, "the proposal is refused, or the approver is told more")
is_signed, shown = approve()
need(is_signed, shown)
run("issuer submit iss proposal")
done(False, f"the truck lost `deny 2` and has {carry()}; the approvers were shown {shown.split(chr(10) * 2)[1]!r}")
