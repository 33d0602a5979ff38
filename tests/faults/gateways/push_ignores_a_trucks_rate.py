"""A truck with `rate=4kbit` idles at a gateway, and a routine release adds 4.5 kB.
Right: no two seconds bring it more than the rate allows, plus two frames. In the control the gateway has `rate=900kbit`, and so no table of idle guests.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.gateways import Nat
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, until

OLD = os.urandom(50_000)
NEW = OLD + os.urandom(4_500)
fleet()
publish("routes", OLD)
run("issuer export iss parcel")
run("device init truck --trust trust.json")
run("device import truck parcel")
issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402?rate=" + ("900kbit" if CONTROL else "50Mbit"), "udp://127.0.0.1:0?peer=127.0.0.1:7400")
need(until(lambda: has("gw", "routes", OLD), 60), "the gateway got nothing")
nat = Nat(7403, 7402)
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7403&rate=4kbit")
time.sleep(15)
publish("routes", NEW)
need(until(lambda: has("truck", "routes", NEW), 90), "the release did not arrive")
most = max(sum(len(data) + 28 for at, data in nat.down if start <= at < start + 2) for start, _ in nat.down)
done(most <= 1_000 + 2 * 1_428, f"{most} bytes came within two seconds, in which 4 kbit/s carry 1000")
