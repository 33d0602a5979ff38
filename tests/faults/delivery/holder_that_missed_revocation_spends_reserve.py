"""A truck with `budget=1MB` has spent its general bucket, and is off. So is its gateway, while a revocation adds a line to a list and a routine
release then adds 200 KB to it. The gateway catches up from a parcel, and the truck comes back on a loss-free wire, with a full reserve of 70 KB.
Right: it takes the revocation, which is a few bytes, within a minute. In the control the gateway stays on, and gets each release in turn.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, status, stop, until

TRUCK = "truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402&budget=1MB"
GATEWAY = "gw", "udp://127.0.0.1:0?peer=127.0.0.1:7000", "udp://127.0.0.1:7402"
first = os.urandom(20_000)
revoked = first + b"DENY 17"
later = revoked + os.urandom(200_000)
fleet()
publish("rev", first)
issuer("udp://127.0.0.1:7000")
gateway, truck = device(*GATEWAY), device(*TRUCK)
need(until(lambda: has("truck", "rev", first), 20), "the truck has no list")
publish("maps", os.urandom(400_000))
need(until(lambda: "budget" in (status("truck")["transports"][0]["problem"] or ""), 20), "the budget holds nothing back")
stop(truck)
if not CONTROL:
    stop(gateway)
publish("rev", revoked, "--urgent")
need(not CONTROL or until(lambda: has("gw", "rev", revoked), 20), "the gateway lacks the revocation")
publish("rev", later)
if not CONTROL:
    run("issuer export iss parcel")
    run("device import gw parcel")
    device(*GATEWAY)
need(until(lambda: has("gw", "rev", later), 20), "the gateway is behind")
device(*TRUCK)
ok = until(lambda: has("truck", "rev", revoked) or has("truck", "rev", later), 60)
done(ok, f"the truck {'has' if ok else 'lacks'} the revocation; progress {status('truck')['classes']['rev']['progress']}")
