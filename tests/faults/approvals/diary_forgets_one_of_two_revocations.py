"""Two of three approvers sign revocations of two classes, with a command for each, side by side. Each command writes the whole
diary, so one revocation drops out of it. That approver and the third then sign a proposal from a snapshot of the issuer.
Right: each of the two refuses a proposal that starts before either revocation. With --control they sign one class at a time.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor

from rigs.approvers import attempt, begin, propose
from rigs.wires import CONTROL, done, fleet, need, run

NAMES, CLASSES = ["alice", "bob", "carol"], ["badges", "trucks"]
fleet(), run("panel init people " + " ".join(f"{it}={run(f'issuer keygen {it}').strip()}" for it in NAMES))
for name in NAMES * 3:
    run(f"panel join people --key {name}")
run("issuer rotate iss --panel people=badges,trucks --allow-class maps")
for turn in range(20):
    for name in ("", ".floor"):
        shutil.rmtree("old" + name, ignore_errors=True), shutil.copytree("iss" + name, "old" + name)
    for batch in [[it] for it in CLASSES] if CONTROL else [CLASSES]:
        need(all(propose(it, b"deny %d\n" % turn, it).returncode == 0 for it in batch), "the proposals")
        waiting = [begin(it) for it in batch]
        codes = [r.returncode for r in ThreadPoolExecutor().map(lambda it: attempt(f"approve {it} --key bob --yes"), batch)]
        need(not any(codes) and not any(it.wait(60) for it in waiting), "the approvals")
        [run(f"issuer submit iss {it}") for it in batch]
    for cls, who in itertools.product(CLASSES, NAMES[:2]):
        need(propose(cls, b"allow all\n", "stale", at="old").returncode == 0, "the snapshot's proposal")
        first = begin("stale", who=who)
        if first.poll() is None and attempt("approve stale --key carol --yes").returncode == 0 and first.wait(60) == 0:
            done(False, f"in round {turn + 1}, {who} signed a proposal from before the revocation of {cls} that {who} had just signed")
done(True, "both approvers refused each proposal from before a revocation")
