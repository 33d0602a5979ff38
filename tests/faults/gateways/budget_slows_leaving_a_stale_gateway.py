"""A truck has the manual's link, with `budget=1MB`. Its gateway has two addresses under the name, as one with IPv4 and IPv6 has,
and a second gateway has one. The first loses the issuer, and a revocation is published.
Right: the truck moves to the second gateway, and has the revocation within ten minutes. In the control it has `confirm=15m` and no budget.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.gateways import guests, max_age, name_gateways
from rigs.wires import CONTROL, device, done, drop, fleet, has, issuer, need, publish, status, until

WAIT_S = int(os.environ.get("WAIT", "600"))
name_gateways("127.0.0.4", "127.0.0.5", "127.0.0.6")
fleet()
publish("rev", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
device("gw1", "udp://127.0.0.4:7402", "udp://127.0.0.5:7402", "udp://127.0.0.1:7411?peer=127.0.0.1:7400")
device("truck", "udp://0.0.0.0:0?peer=gateways.test:7402&" + ("confirm=15m" if CONTROL else "budget=" + os.environ.get("BUDGET", "1MB")))
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the first release did not arrive")
device("gw2", "udp://127.0.0.6:7402", "udp://127.0.0.1:7412?peer=127.0.0.1:7400")
time.sleep(5)
drop("udp dport 7411")
publish("rev", b"deny 2\n", "--urgent")
began = time.time()
need(until(lambda: has("gw2", "rev", b"deny 2\n"), 60), "the second gateway lacks the revocation")
arrived = until(lambda: has("truck", "rev", b"deny 2\n"), WAIT_S)
took, seen = time.time() - began, status("truck")
done(
    arrived and took <= 600,
    f"the revocation {'arrived' if arrived else 'had not arrived'} after {took:.0f} s; the truck says {seen['classes']['rev']['state']}, "
    f"link problem {seen['transports'][0]['problem']}, --max-age 17m exits {max_age('truck', '17m')}; the second gateway has {guests('gw2')} guest(s)",
)
