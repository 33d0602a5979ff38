"""A gateway has a revocation from an outage. Its truck has a later routine release, which the other machine signed without that.
Right: `fleet report` does not count the truck as having the revocation until it has. The control has no routine release.
Usage: report_counts_a_rival_as_the_revocation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json

from rigs.bucket import CONTROL, active, device, done, link, need, run, start, until
from rigs.rivals import REVOKED, decide_apart, enrol


def counted():
    """How many trucks have each release, oldest first."""
    report = json.loads(run("fleet report --json --from http://127.0.0.1:7412").stdout or '{"releases": []}')
    return [it["guests"] and it["guests"]["current"] for it in sorted(report["releases"], key=lambda it: it["version"])]


door = decide_apart(has_panel=False, has_rival=not CONTROL)
enrol("gateway", "B.parcel")
enrol("truck", "A.parcel")
start(f"device run gateway --trust trust.json {link(7402, 7400)} --api 7412")
device("truck", 7403, 7402)
need(until(lambda: counted()[0 if CONTROL else 1 :] == [1], 150), f"the truck is not counted: {counted()}")
if counted()[0] and not until(lambda: active("truck") == REVOKED, 20):
    done(False, f"the truck counts as having the revocation, and has {active('truck')}")
door.heal()
start(f"issuer run B {link(7400)}")
need(until(lambda: active("truck") == REVOKED, 150), "the revocation was not signed again")
done(until(lambda: counted()[0] == 1, 150), f"with the revocation active, the counts are {counted()}")
