"""A truck with a budget of 20 kB a day takes one class from a gateway of 0.2.0. Ten other classes get eight revocations each.
Right: the link carries no more than its budget. With --control the gateway is of this release."""

import os
import time

from rigs.gateways import Nat
from rigs.offices import earlier, must, start
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

PROGRAM = None if CONTROL else earlier("DRIFTCAST_8E85C00")
fleet(), publish("rev", b"deny 1"), issuer("udp://127.0.0.1:7400")
must("device init gw --trust trust.json", PROGRAM)
start("device run gw --trust trust.json --link udp://127.0.0.1:7402 --link udp://127.0.0.1:0?peer=127.0.0.1:7400", PROGRAM)
nat = Nat(7403, 7402)
need(until(lambda: has("gw", "rev", b"deny 1"), 60), "the gateway got nothing")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7403&budget=20kB", more="--class rev")
need(until(lambda: has("truck", "rev", b"deny 1"), 60), "no first delivery")
for number in range(80):
    publish(f"other{number % 10}", revocation := os.urandom(400), "--urgent")
    need(until(lambda: has("gw", f"other{number % 10}", revocation), 60), "the gateway lacks a revocation")
time.sleep(5)
done(nat.billed() <= 20_000, f"the link carried {nat.billed()} bytes, on a budget of 20000")
