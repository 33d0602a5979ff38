"""A truck names two gateways by one name, and each has 150 other guests. The one that it draws 4 MB from is lost for good
half way, as a revocation is published.
Right: the truck has the revocation before its next keepalive would be due, and the other gateway sends only the rest.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.gateways import crowd, guests, name_gateways
from rigs.wires import device, done, fleet, has, issuer, need, publish, status, until

MAPS, HOSTS = os.urandom(4_000_000), {"gw1": "127.0.0.3", "gw2": "127.0.0.4"}
name_gateways(*HOSTS.values())
fleet()
publish("rev", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
daemons = {name: device(name, f"udp://{host}:7402?rate=2Mbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400") for name, host in HOSTS.items()}
for name, host in HOSTS.items():
    need(until(lambda name=name, host=host: crowd(7402, 150, host) or guests(name) >= 150, 60), "the crowd was not let in")
device("truck", "udp://127.0.0.1:0?peer=gateways.test:7402")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the first release did not arrive")


def received():
    return status("truck")["transports"][0]["received_bytes"]


publish("maps", MAPS)
need(until(lambda: received() > len(MAPS) / 2, 120) and not has("truck", "maps", MAPS), "the truck was never half way")
daemons[max(HOSTS, key=lambda name: status(name)["transports"][0]["sent_bytes"])].kill()
began = time.time()
publish("rev", b"deny 1\ndeny 2\n", "--urgent")
is_revoked = until(lambda: has("truck", "rev", b"deny 1\ndeny 2\n"), 45)
took = time.time() - began
is_whole = until(lambda: has("truck", "maps", MAPS), 180)
times = received() / len(MAPS)
done(is_revoked and is_whole and times < 1.5, f"the revocation took {took:.1f} s, and the truck was sent {times:.2f} times the bundle")
