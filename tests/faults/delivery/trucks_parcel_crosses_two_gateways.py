"""Two gateways name each other and have no way to the issuer. Each has idle trucks, of which one has a budget. A parcel with a
revocation is imported on a truck of the first gateway. Then one with a new root and another revocation is imported on a truck of the second.
Right: each time, every truck has the revocation well before its next keepalive. With --control the gateways import the parcels.
Usage: trucks_parcel_crosses_two_gateways.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import random
import time

from rigs.wires import CONTROL, device, done, fleet, has, need, publish, run, until

TRUCKS = {"east1": "7402", "east2": "7402&budget=1MB", "west1": "7403", "west2": "7403&budget=1MB"}
noise = random.Random(1).randbytes


def lacking_after_parcel(at, bundle):
    publish("rev", bundle, "--urgent")
    run("issuer export iss parcel")
    run(f"device import {at} parcel")
    until(lambda: all(has(truck, "rev", bundle) for truck in TRUCKS), 40)
    return [truck for truck in TRUCKS if not has(truck, "rev", bundle)]


fleet()
device("east", "udp://127.0.0.1:7402?peer=127.0.0.1:7403")
device("west", "udp://127.0.0.1:7403?peer=127.0.0.1:7402")
for truck, rest in TRUCKS.items():
    device(truck, f"udp://127.0.0.1:0?peer=127.0.0.1:{rest}&confirm=15m&nat=10m")
need(not lacking_after_parcel("east", noise(3000)), "no first delivery")
for side in "east", "west":
    time.sleep(10)  # By then the trucks' links have closed, and their early keepalives are over.
    if side == "west":
        run("issuer rotate iss")
    if lacking := lacking_after_parcel(side if CONTROL else side + "1", noise(3000)):
        done(False, f"40 s after a parcel came to the {side}, {lacking} lack its revocation")
done(True, "both parcels reached every truck of both gateways")
