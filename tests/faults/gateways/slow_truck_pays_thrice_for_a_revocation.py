"""A truck with a budget and `rate=4kbit` idles at a gateway. Revocations follow that fit one frame each.
Right: one costs that frame and its acknowledgement, which is 350 bytes. In the control the truck has no `rate`."""

import os
import time

from rigs.gateways import Nat
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

fleet(), issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
nat = Nat(7403, 7402)
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7403&budget=100kB&nat=10m" + ("" if CONTROL else "&rate=4kbit"))
bills = []
for _ in range(6):
    began = time.time()
    publish("rev", revocation := os.urandom(100), "--urgent")
    need(until(lambda revocation=revocation: has("truck", "rev", revocation), 120), "a revocation did not arrive")
    need(until(lambda: not nat.billed(time.time() - 8), 120), "the truck is never idle")
    bills.append(nat.billed(began))
# The first two may find the truck's greeting still under way.
done(min(bills[2:]) <= 600, f"the revocations cost {bills} bytes")
