"""A gateway with an old disk starts behind another, and only relays the class of a revocation. Later it starts again, when the
other has heard of a class whose payload never comes.

Right: once it is first ready, it can serve the revocation alone. After the second start it is ready within 90 s all the same.
With --control the disk is not old, and the other class can be had.
"""

import os
import time

from rigs.gateways import ready
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, status, stop, until

UPSTREAM = "upstream", "udp://127.0.0.1:7410?rate=200kbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400"


def gateway():
    return device("gw", "udp://127.0.0.1:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7410", more="--api 127.0.0.1:7401 --class own")


def enrol(name):
    run(f"device init {name} --trust trust.json"), run("issuer export iss parcel"), run(f"device import {name} parcel")


revocation = os.urandom(100_000)
fleet(), publish("rev", os.urandom(1_000)), publish("own", b"roads\n"), enrol("gw")
publish("rev", revocation, "--urgent"), enrol("upstream")
if CONTROL:
    run("device import gw parcel")
upstream, daemon = device(*UPSTREAM), gateway()
need(until(lambda: ready() == 200, 50), "the gateway was never ready")
stop(upstream), device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402")
if not until(lambda: has("truck", "rev", revocation), 20):
    done(False, "it was ready, and could not serve the revocation")

stop(daemon), publish("maps", os.urandom(10 if CONTROL else 2_000_000))
office = issuer("udp://127.0.0.1:7400?rate=50kbit")
device(*UPSTREAM)
need(until(lambda: status("upstream")["classes"].get("maps", {}).get("newest_version"), 30), "the other class was not heard of")
stop(office), gateway()
began = time.time()
done(until(lambda: ready() == 200, 90), f"it served the revocation; after its second start, /ready gave {ready()} at {time.time() - began:.0f} s")
