"""Two gateways share a name. One truck names both in `peer=` options, has a budget, and takes only `routes`. The first gateway loses
the issuer, and 2 MB of `rev` are published with --urgent. That truck passes each heartbeat on to it, but not the bundle.
Right: an ordinary truck of the first gateway has the revocation within ten minutes. In the control no truck has two peers.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.gateways import name_gateways
from rigs.wires import CONTROL, device, done, drop, fleet, has, issuer, need, publish, status, until

WAIT_S = int(os.environ.get("WAIT", "600"))
NEW = os.urandom(int(os.environ.get("SIZE", "2000000")))
name_gateways("127.0.0.4", "127.0.0.5")
fleet()
publish("rev", b"deny 1\n")
publish("routes", b"route 1\n")
issuer("udp://127.0.0.1:7400")
device("gw1", "udp://127.0.0.4:7402", "udp://127.0.0.1:7411?peer=127.0.0.1:7400")
device("truck", "udp://0.0.0.0:0?peer=gateways.test:7402")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the first release did not arrive")
device("gw2", "udp://127.0.0.5:7402", "udp://127.0.0.1:7412?peer=127.0.0.1:7400")
peers = "peer=127.0.0.5:7402" + ("" if CONTROL else "&peer=127.0.0.4:7402")
device("other", f"udp://0.0.0.0:0?{peers}&budget=20MB", more="--class routes")
need(until(lambda: has("other", "routes", b"route 1\n"), 60), "the other truck got nothing")
time.sleep(5)
drop("udp dport 7411")
publish("rev", NEW, os.environ.get("FLAGS", "--urgent"))
began = time.time()
need(until(lambda: has("gw2", "rev", NEW), 60), "the second gateway lacks the revocation")
arrived = until(lambda: has("truck", "rev", NEW), WAIT_S)
seen = status("truck")
done(
    arrived,
    f"the release {'arrived' if arrived else 'had not arrived'} after {time.time() - began:.0f} s; the truck says "
    f"{seen['classes']['rev']['state']}, link problem {seen['transports'][0]['problem']}; its gateway says {status('gw1')['classes']['rev']['state']}",
)
