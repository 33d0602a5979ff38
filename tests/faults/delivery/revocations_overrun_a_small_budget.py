"""A truck with a budget of 20 kB a day uses two gateways. Its class gets 80 revocations.
Right: the link carries no more than its budget. With --control the releases are routine.
Usage: revocations_overrun_a_small_budget.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

fleet()
listed = os.urandom(500)
publish("rev", listed)
issuer("udp://127.0.0.1:7000")
for port in (7402, 7403):
    device(f"gw{port}", "udp://127.0.0.1:0?peer=127.0.0.1:7000", f"udp://127.0.0.1:{port}")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402&peer=127.0.0.1:7403&budget=20kB")
need(until(lambda: has("truck", "rev", listed), 20), "no first delivery")
for _ in range(80):
    listed += os.urandom(400)
    publish("rev", listed, "" if CONTROL else "--urgent")
    time.sleep(0.1)
link = status("truck")["transports"][0]
carried_bytes = link["sent_bytes"] + link["received_bytes"]
done(carried_bytes <= 20_000, f"the link carried {carried_bytes} bytes, on a budget of 20000")
