"""A truck with `mtu=300` idles at a gateway. Its NAT gives it another port, and it is let in again. A revocation then adds 1 kB.
Right: no frame to the truck has over 300 bytes. In the control the NAT keeps the port.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.gateways import Nat
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

OLD = os.urandom(20_000)
fleet()
publish("rev", OLD)
issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402?rate=50Mbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
nat = Nat(7403, 7402)
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7403&mtu=300&nat=6s")
need(until(lambda: has("truck", "rev", OLD), 60), "the truck got nothing")
bundle = OLD
# A report that happens to be due repeats the truck's `mtu`, so one try is not enough.
for _ in range(4):
    time.sleep(5)
    if not CONTROL:
        nat.rebind()
    time.sleep(8)
    bundle += os.urandom(1_000)
    publish("rev", bundle, "--urgent")
    need(until(lambda: has("truck", "rev", bundle), 60), "the revocation did not arrive")
largest = max(len(data) for _, data in nat.down)
done(largest <= 300, f"the largest frame to the truck had {largest} bytes")
