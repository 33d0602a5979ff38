"""A gateway has three trucks of 0.2.0, of which one has a budget and one has a check that fails. A gateway of 0.2.0 has a truck of today's.
Right: `fleet report` counts all four as they are.
Usage: gateway_miscounts_earlier_trucks.py DRIFTCAST, with DRIFTCAST_8E85C00 set.  Exit 0: right; 1: fault; 2: could not test."""

import json
import os
import time

from rigs import wires
from rigs.wires import device, done, fleet, has, issuer, need, publish, run, until

EARLIER = os.environ.get("DRIFTCAST_8E85C00")
need(EARLIER, "DRIFTCAST_8E85C00 is needed")
DIAL = "udp://127.0.0.1:0?peer=127.0.0.1:"
fleet()
issuer("udp://127.0.0.1:7400")
device("gateway", "udp://127.0.0.1:7402", DIAL + "7400", more="--api 7412")
device("new-at-old", DIAL + "7403")
today, wires.BIN = wires.BIN, EARLIER
device("old-gateway", "udp://127.0.0.1:7403", DIAL + "7400", more="--api 7413")
device("plain", DIAL + "7402")
device("metered", DIAL + "7402&budget=20MB")
device("fussy", DIAL + "7402", more="--check list=false")
wires.BIN = today


def report():
    return json.loads(run("fleet report --json --from http://127.0.0.1:7412 --from http://127.0.0.1:7413"))


def counted():
    guests = report()["releases"][0]["guests"]
    return [guests["current"], guests["rejected"], guests["sample"]]


seconds = []
for name, size, flags in [
    ("maps", 300_000, ""),
    ("list", 400, "--urgent"),
    ("zones", 400, "--urgent"),
    ("list", 900, ""),
    ("zones", 900, ""),
]:
    data, right = os.urandom(size), [3, 1, 4] if name == "list" else [4, 0, 4]
    time.sleep(3)
    publish(name, data, flags)
    if not until(lambda: all(has(truck, name, data) for truck in ["plain", "metered", "new-at-old"]), 60):
        done(False, f"{name} did not arrive")
    began = time.time()
    if not until(lambda: counted() == right, 150):
        done(False, f"{name}: current, rejected and all are counted as {counted()}, and are {right}")
    seconds.append(round(time.time() - began, 1))
problem = report()["sources"][1]["problem"]
done(not problem, f"each count was right after {seconds} s; of the earlier gateway it says: {problem}")
