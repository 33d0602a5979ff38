"""A signed class without roots is retired, and stays in the config of an OPA that verifies bundles and does not persist them. Later the truck boots: OPA starts,
a program gives it data of its own, and then the daemon starts. Right: that data stays. With --control the class had roots.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.opa import DOOR, ROOTS, api, ask, at, build, is_open, opa
from rigs.services import CONTROL, done, get, issuer, must, need, publish, start, stop, until, write

SECRET, roots = "only-for-tests", ROOTS if CONTROL else {}
link = issuer()
must("device init t --trust iss/trust.json")
line = f"device run t --trust iss/trust.json {link()} --api {api}"
truck = start(line)
publish(build(DOOR | roots, SECRET), "door")
engine = opa("door", secret=SECRET)
need(until(is_open, 30), "OPA did not load the bundle")
write("empty", build(roots, SECRET))
must("issuer retire iss door --urgent --empty-bundle empty")
need(until(lambda: not ask("permits"), 30), "OPA did not unload the class")
stop(engine), stop(truck), opa("door", secret=SECRET)
need(get(at, "/v1/data/visitors", method="PUT", body='["v1"]')[0] == 204, "OPA refused the data")
start(line)
done(not until(lambda: ask("visitors") != ["v1"], 20), f"visitors is {ask('visitors')}")
