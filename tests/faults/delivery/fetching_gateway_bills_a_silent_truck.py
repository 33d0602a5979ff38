"""A gateway is fetching a large bundle slowly. A truck with a budget still hears it, but its answers are lost. Ten revocations follow.
Right: they cost the truck at most four times their size, for a push, two repeats and calls. With --control the gateway lacks nothing.
Usage: fetching_gateway_bills_a_silent_truck.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.wires import CONTROL, device, done, drop, fleet, has, issuer, need, publish, status, until


def received_bytes():
    return status("truck")["transports"][0]["received_bytes"]


fleet()
publish("rev", b"allow all")
issuer("udp://127.0.0.1:7000?rate=100kbit")
device("gw", "udp://127.0.0.1:0?peer=127.0.0.1:7000", "udp://127.0.0.1:7402")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402&budget=1MB", more="--class rev")
need(until(lambda: has("truck", "rev", b"allow all"), 20), "no first delivery")
need(until(lambda: status("gw")["transports"][1]["idle_peers"] == 1, 20), "the truck is no row")
drop("udp dport 7402")
before = received_bytes()
publish("map", os.urandom(100 if CONTROL else 1_000_000))
time.sleep(3)
for number in range(10):
    publish("rev", b"DENY %d" % number, "--urgent")
    time.sleep(1)
cost_bytes = received_bytes() - before
done(cost_bytes <= 10 * 4 * 300, f"ten revocations of under 300 bytes cost the truck {cost_bytes} bytes")
