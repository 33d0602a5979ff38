"""Gateways first start after a revocation, and a broken routine release that is no patch. Their trucks' checks reject that.

In one class the revocation is a patch, and in the other it is a whole bundle. Right: it reaches the trucks behind a gateway that
reads a mirror, behind `--serve`, and behind two gateways in a row. A new truck gets it too, though it needs the checkpoint.
`--control` starts the gateways before the revocations.
"""

import os

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, stop, until

open("check", "w").write("#!/bin/sh\n! grep -qa BROKEN\n"), os.chmod("check", 0o755)
peer = lambda port: f"udp://127.0.0.1:0?peer=127.0.0.1:{port}"
truck = lambda name, link: device(name, link, more="--check patched=./check --check whole=./check")
lacking = lambda names, bundles: [(n, c) for n in names for c, data in bundles.items() if not has(n, c, data)]
GATEWAYS = ["reader", "server", "upper", "lower"]
TRUCKS = {"read": peer(7402), "served": "http://127.0.0.1:8081?poll=5s", "chained": peer(7404)}


def gateways():
    device("reader", "udp://127.0.0.1:7402", "http://127.0.0.1:8080?poll=5s")
    device("server", peer(7400), more="--serve 127.0.0.1:8081")
    device("upper", "udp://127.0.0.1:7403", peer(7400)), device("lower", "udp://127.0.0.1:7404", peer(7403))


def release(bundles, holders, flags=""):
    for name, data in bundles.items():
        publish(name, data, flags)
    need(until(lambda: not lacking(holders, bundles), 60), f"a release did not reach {holders}")


first = {"patched": os.urandom(300_000), "whole": os.urandom(300_000)}
revoked = {"patched": first["patched"] + os.urandom(5_000), "whole": os.urandom(300_000)}
broken = {name: b"BROKEN" + os.urandom(40_000) for name in first}
fleet(), issuer("udp://127.0.0.1:7400", more="--serve 127.0.0.1:8080")
device("witness", peer(7400))
away = [truck(name, peer(7400)) for name in TRUCKS]
release(first, TRUCKS)
for daemon in away:
    stop(daemon)
if CONTROL:
    gateways()
release(revoked, GATEWAYS if CONTROL else ["witness"], "--urgent"), release(broken, ["witness"])
if not CONTROL:
    gateways()
need(until(lambda: not lacking(GATEWAYS, broken), 60), "a gateway lacks a routine release")

for name, link in TRUCKS.items():
    truck(name, link)
truck("new", peer(7403))
left = lambda: lacking([*TRUCKS, "new"], revoked)
done(until(lambda: not left(), 150), f"the revocations that are still lacking: {left()}")
