"""A class without roots is retired, and stays in the config of an OPA with `persist: true`. Later the truck boots: OPA starts, a program gives it data under a name that the class had,
and then the daemon starts. Right: that data stays, since this OPA has unloaded the class. With --control the class had roots.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.opa import DOOR, ROOTS, api, ask, at, build, is_open, opa
from rigs.services import CONTROL, done, get, issuer, must, need, publish, start, stop, until

link = issuer()
must("device init t --trust iss/trust.json")
line = f"device run t --trust iss/trust.json {link()} --api {api}"
truck = start(line)
publish(build(DOOR | (ROOTS if CONTROL else {})), "door")
engine = opa("door", disk="disk")
need(until(is_open, 30), "OPA did not load the bundle")
must("issuer retire iss door --urgent")
need(until(lambda: not ask("permits"), 30), "OPA did not unload the class")
until(lambda: False, 2), stop(engine), stop(truck), opa("door", disk="disk")
need(get(at, "/v1/data/permits", method="PUT", body='["v1"]')[0] == 204, "OPA refused the data")
start(line)
done(not until(lambda: ask("permits") != ["v1"], 20), f"permits is {ask('permits')}")
