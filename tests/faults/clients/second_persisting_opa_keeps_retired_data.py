"""Two OPAs with `persist: true` have a bundle without roots. Its class is retired while they are down, and they start one after the other.
Right: the second too loses the retired data. In the control the first does not start again.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import time

from rigs.opa import DOOR, api, ask, build, is_open, opa
from rigs.services import CONTROL, done, issuer, must, need, publish, start, status, stop, until

link = issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish(build(DOOR), "door")
for disk in ("first", "second"):
    running = opa("door", disk=disk)
    need(until(lambda disk=disk: is_open() and glob.glob(disk + "/bundles/door/bundle.tar.gz"), 60), "OPA did not persist the policy")
    stop(running)
must("issuer retire iss door")
need(until(lambda: status()["classes"]["door"]["state"] == "retired", 30), "no retirement")
if not CONTROL:
    running = opa("door", disk="first")
    need(until(lambda: ask("permits") is None, 60), "the first OPA kept the data")
    time.sleep(10)
    stop(running)
opa("door", disk="second")
done(until(lambda: ask("permits") is None, 60), f"data.permits is {ask('permits')}")
