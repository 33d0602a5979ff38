"""Right: an idle truck gets each release unasked, whichever of it and its gateway runs 0.2.0. That includes new keys, a release too
long for a push, a truck with small frames, and today's gateway after a kill. Each comes long before the truck's next poll.
Usage: idle_trucks_of_two_releases_miss_a_push.py DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import os
import random
import time

from rigs import wires
from rigs.wires import device, done, fleet, has, issuer, need, publish, run, status, until

EARLIER = os.environ.get("DRIFTCAST_8E85C00")
need(EARLIER, "DRIFTCAST_8E85C00 is needed")
UPLINK, TRUCK = "udp://127.0.0.1:0?peer=127.0.0.1:7400", "udp://127.0.0.1:0?peer=127.0.0.1:"
TRUCKS = ["old", "old-narrow", "new", "new-narrow", "new-at-old"]
dice = random.Random(1)
data = dice.randbytes(5000)
fleet()
publish("list", data)
issuer("udp://127.0.0.1:7400")
gateway = device("gateway", "udp://127.0.0.1:7402", UPLINK)
today, wires.BIN = wires.BIN, EARLIER
device("old-gateway", "udp://127.0.0.1:7403", UPLINK)
device("old", TRUCK + "7402")
device("old-narrow", TRUCK + "7402&mtu=256")
wires.BIN = today
device("new", TRUCK + "7402")
device("new-narrow", TRUCK + "7402&mtu=256")
device("new-at-old", TRUCK + "7403")


def lacking():
    return [truck for truck in TRUCKS if not has(truck, "list", data)]


need(until(lambda: not lacking(), 30), f"{lacking()} lack the first release")
seconds = {}
for step, size, flags in [
    ("revocation", 400, "--urgent"),
    ("routine", 3000, ""),
    ("long", 200_000, ""),
    ("rotation", 400, "--urgent"),
    ("kill", 400, "--urgent"),
]:
    need(until(lambda: status("gateway")["transports"][0]["idle_peers"] == 4, 30), "the trucks did not become rows")
    # The gateway saves its rows within three seconds.
    time.sleep(4)
    if step == "rotation":
        run("issuer rotate iss")
    if step == "kill":
        gateway.kill()
        gateway.wait()
    data, began = data + dice.randbytes(size), time.time()
    publish("list", data, flags)
    if step == "kill":
        device("gateway", "udp://127.0.0.1:7402", UPLINK)
    if not until(lambda: not lacking(), 15):
        done(False, f"15 s after the {step}, {lacking()} lack the release")
    seconds[step] = round(time.time() - began, 1)
done(True, f"every truck had each release after {seconds} s")
