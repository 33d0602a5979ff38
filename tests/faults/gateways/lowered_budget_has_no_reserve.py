"""A truck with `budget=20MB` fetches an urgent release of 3.5 MB, part of it from its reserve. Its operator lowers the budget to 1MB, and
the truck is off for over a day. A revocation of 3 kB is then published.
Right: the truck, which has carried nothing for 24 hours, has it within two minutes. In the control the large release has 2.5 MB, and needs no reserve.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import time

from rigs.gateways import Nat, max_age
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, stop, until

WAIT_S = int(os.environ.get("WAIT", "120"))
LARGE, SMALL = os.urandom(2_500_000 if CONTROL else 3_500_000), os.urandom(3_000)
library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
need(library, "no libfaketime")
yesterday = {"LD_PRELOAD": library[0], "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME": os.environ.get("AGO", "-30h")}
os.environ.update(yesterday)
fleet()
publish("rev", b"deny 1\n")
publish("maps", LARGE, "--urgent")
office, nat = issuer("udp://127.0.0.1:7400?rate=20Mbit"), Nat(7403, 7400)
truck = device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7403&budget=20MB")
need(until(lambda: has("truck", "maps", LARGE), 90), "the large release did not arrive")
stop(truck)
stop(office)
for name in yesterday:
    del os.environ[name]
issuer("udp://127.0.0.1:7400?rate=20Mbit")
began = time.time()
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7403&budget=1MB")
time.sleep(5)
publish("rev", SMALL, "--urgent")
arrived = until(lambda: has("truck", "rev", SMALL), WAIT_S)
link = status("truck")["transports"][0]
done(
    arrived,
    f"the revocation {'arrived' if arrived else f'had not arrived after {WAIT_S} s'}; the link has carried {nat.billed(began)} bytes today; "
    f"budget left: {link['budget_left_bytes']}; problem: {link['problem']}; --max-age 3d exits {max_age('truck', '3d')}",
)
