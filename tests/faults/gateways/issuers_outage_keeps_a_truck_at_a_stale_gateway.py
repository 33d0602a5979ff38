"""A truck with `budget=200kB` names five gateways. The issuer's daemon has been down for some minutes, and the truck spends all its
tries on finding that every gateway is stale. The issuer returns. Later the truck's gateway loses it, and a revocation is published.
Right (G5, B5): the truck moves to another gateway, and has the revocation within ten minutes. In the control the issuer was never down.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import time

from rigs.gateways import name_gateways
from rigs.wires import CONTROL, device, done, drop, fleet, has, issuer, need, publish, status, stop, until

WAIT_S, NUMBERS = int(os.environ.get("WAIT", "600")), range(1, 6)
library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
need(library, "no libfaketime")
earlier = {"LD_PRELOAD": library[0], "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME": "-5m"}


def received():
    return {n: status(f"gw{n}")["transports"][0]["received_frames"] for n in NUMBERS}


name_gateways(*(f"127.0.1.{n}" for n in NUMBERS))
# To save time, the issuer's last heartbeat is signed five minutes ago.
os.environ.update({} if CONTROL else earlier)
fleet()
publish("rev", b"deny 1\n")
office = issuer("udp://127.0.0.1:7400")
for name in earlier:
    os.environ.pop(name, None)
for n in NUMBERS:
    device(f"gw{n}", f"udp://127.0.1.{n}:7402", f"udp://127.0.2.{n}:0?peer=127.0.0.1:7400")
need(until(lambda: all(has(f"gw{n}", "rev", b"deny 1\n") for n in NUMBERS), 30), "the gateways lack the release")
if not CONTROL:
    stop(office)
device("truck", "udp://127.0.0.1:0?peer=gateways.test:7402&budget=200kB")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the release did not arrive")
time.sleep(115)
if not CONTROL:
    issuer("udp://127.0.0.1:7400")
time.sleep(20)
before = received()
publish("rev", b"deny 2\n", "--urgent")
need(until(lambda: has("truck", "rev", b"deny 2\n"), 60), "the second release did not arrive")
time.sleep(2)
used = [n for n, frames in received().items() if frames > before[n]]
need(len(used) == 1, f"the truck uses the gateways {used}")
drop(f"ip daddr 127.0.2.{used[0]}")
publish("rev", b"deny 3\n", "--urgent")
began = time.time()
need(until(lambda: all(has(f"gw{n}", "rev", b"deny 3\n") for n in NUMBERS if n not in used), 30), "the other gateways lack it")
ok = until(lambda: has("truck", "rev", b"deny 3\n"), WAIT_S)
left = status("truck")["transports"][0]["budget_left_bytes"]
done(ok, f"the truck {'has' if ok else 'lacks'} the revocation after {time.time() - began:.0f} s, with {left} bytes of its budget left")
