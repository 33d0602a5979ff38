"""A revocation (SIZE, 300 KB) is followed by a routine release (1 MB) of the same class. A truck gets the revocation from a gateway over a
4 kbit/s wire. It then also meets, on a fast wire, a roadside unit that was off during the revocation and has only the routine release, from a fast beam.
Right: the truck takes that release, which includes the revocation, from the unit within seconds.
With --control the slow wire goes away first. WAIT is the contact in seconds.  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, stop, until

WAIT, SIZE = int(os.environ.get("WAIT", 60)), int(os.environ.get("SIZE", 300_000))
first, revoked, later = os.urandom(2_000), os.urandom(SIZE), os.urandom(1_000_000)
fleet()
publish("rev", first)
issuer("udp://127.0.0.1:7000", "udp://127.0.0.1:7405?peer=127.0.0.1:7404&direction=send&rate=3Mbit")
UP = "udp://127.0.0.1:0?peer=127.0.0.1:7000"
sat = device("sat", UP, "udp://127.0.0.1:7402?rate=4kbit&mtu=256")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402&rate=4kbit&mtu=256", "udp://127.0.0.1:7403")
need(until(lambda: has("truck", "rev", first), 60), "the truck has no list")
publish("rev", revoked, "--urgent")
need(until(lambda: has("sat", "rev", revoked), 20), "the gateway is behind")
time.sleep(5)
publish("rev", later)
need(until(lambda: has("sat", "rev", later), 20), "the gateway is behind")
unit = device("unit", "udp://127.0.0.1:7404?direction=receive")
need(until(lambda: has("unit", "rev", later), 20), "the unit is behind")
stop(unit)
time.sleep(10)
if CONTROL:
    stop(sat)
device("unit", "udp://127.0.0.1:0?peer=127.0.0.1:7403")
began = time.time()
ok = until(lambda: has("truck", "rev", later), WAIT)
seen = status("truck")
state = "has the newest" if ok else "has only the revocation" if has("truck", "rev", revoked) else "lacks the revocation"
done(ok, f"after {time.time() - began:.0f} s beside the unit the truck {state}; progress {seen['classes']['rev']['progress']}")
