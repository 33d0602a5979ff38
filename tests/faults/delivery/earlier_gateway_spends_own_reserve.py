"""A truck with a budget of 100 kB a day takes one class from a gateway of 0.2.0. Another class gets 30 revocations, and then its own gets one.
Right: its reserve is kept for that one, which comes at once. With --control the gateway runs the program under test.
Usage: earlier_gateway_spends_own_reserve.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, publish, until

fleet()
lists = {"own": os.urandom(500), "other": os.urandom(500)}
for cls, listed in lists.items():
    publish(cls, listed)
issuer("udp://127.0.0.1:7000")
device("gw", "udp://127.0.0.1:0?peer=127.0.0.1:7000", "udp://127.0.0.1:7402", executable=BIN if CONTROL else os.environ["DRIFTCAST_8E85C00"])
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402&budget=100kB", more="--class own")
need(until(lambda: has("truck", "own", lists["own"]), 20), "no first delivery")
for cls in ["other"] * 30 + ["own"]:
    lists[cls] += os.urandom(1_700)
    publish(cls, lists[cls], "--urgent")
    time.sleep(0.3)
has_come = until(lambda: has("truck", "own", lists["own"]), 15)
done(has_come, f"after another class's revocations, the truck {'has' if has_come else 'lacks'} its own")
