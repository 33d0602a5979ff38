"""A truck with `budget=1MB` takes one small class, and idles at a gateway. Somebody who cannot hear it sends the gateway copies of
another truck's request for a large class, under the idle truck's address.
Right: the gateway sends the truck no more than was forged, or so, and its day stays within its budget. In the control nothing is forged.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.gateways import Nat
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, stop, until

MAPS = os.urandom(4_000_000)
fleet()
publish("rev", b"deny 1\n")
publish("maps", MAPS)
issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402?rate=50Mbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
need(until(lambda: has("gw", "maps", MAPS), 60), "the gateway got nothing")
own, victims = Nat(7403, 7402), Nat(7404, 7402)
other = device("other", "udp://127.0.0.1:0?peer=127.0.0.1:7403")
need(until(lambda: has("other", "maps", MAPS), 90), "the other truck got nothing")
stop(other)
first_symbol_at = next(at for at, data in own.down if len(data) > 1_000)
request = [data for at, data in own.up if at < first_symbol_at and data[0] < 0xF0][-1]
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7404&budget=1MB", more="--class rev")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the truck got nothing")
time.sleep(8)
began, forged = time.time(), 0
for _ in range(10):
    if not CONTROL:
        forged += victims.outside.sendto(request, victims.gateway) + 28
    time.sleep(2)
billed = victims.billed(began)
publish("rev", b"deny 2\n")
arrived = until(lambda: has("truck", "rev", b"deny 2\n"), 20)
link = status("truck")["transports"][0]
done(
    billed <= 10 * forged + 20_000,
    f"{forged} forged bytes put {billed} on the truck's bill; a routine release then {'arrived' if arrived else 'did not arrive'}; "
    f"budget left: {link['budget_left_bytes']}; link problem: {link['problem']}",
)
