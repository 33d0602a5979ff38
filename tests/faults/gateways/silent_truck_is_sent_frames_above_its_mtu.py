"""A truck with `mtu=256` idles at a gateway, which knows that limit. It hears nothing for some seconds, while revocations come.
Right: no frame to the truck has over 256 bytes. In the control it hears everything.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.gateways import Nat
from rigs.wires import CONTROL, device, done, drop, fleet, has, issuer, need, publish, until

bundle = os.urandom(20_000)
fleet()
publish("rev", bundle)
issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402?rate=100Mbit", "udp://127.0.0.1:7401?peer=127.0.0.1:7400")
nat = Nat(7403, 7402)
device("truck", "udp://127.0.0.1:7404?peer=127.0.0.1:7403&mtu=256&nat=6s")
need(until(lambda: has("truck", "rev", bundle), 60), "the truck got nothing")
for _ in range(4):
    time.sleep(7)
    drop("" if CONTROL else "udp dport 7404")
    for _ in range(7):
        bundle += os.urandom(300)
        publish("rev", bundle, "--urgent")
        time.sleep(1)
    drop("")
    need(until(lambda: has("truck", "rev", bundle), 60), "the revocations did not arrive")
    if large := [len(data) for _, data in nat.down if len(data) > 256]:
        break
done(not large, f"{len(large)} frames to the truck had over 256 bytes, and the largest had {max(len(data) for _, data in nat.down)}")
