"""Two trucks with `budget=1MB` spend what they can on a large release. They then start 40 times, each time with a new revocation of 25 kB
to fetch. The budget's file of one is damaged before each start.
Right: that one carries no more than its budget, and at most 3% of it more than the other.
With --control both files are sound."""

import os
import time
from pathlib import Path

from rigs.gateways import Nat
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, stop, until

BUDGET, PORTS = 1_000_000, {"truck": 7403, "twin": 7404}


def start_both():
    return [device(name, f"udp://127.0.0.1:0?peer=127.0.0.1:{port}&budget=1MB") for name, port in PORTS.items()]


fleet(), publish("rev", os.urandom(BUDGET), "--urgent"), issuer("udp://127.0.0.1:7400")
nats, began, trucks = [Nat(port, 7400) for port in PORTS.values()], time.time(), start_both()
need(until(lambda: all(nat.billed() > BUDGET / 10 for nat in nats), 60), "too little was fetched")
time.sleep(5)
for _ in range(40):
    for truck in trucks:
        stop(truck)
    for file in [] if CONTROL else Path("truck/budgets").glob("*.json"):
        file.write_bytes(b"?" * file.stat().st_size)
    publish("rev", revocation := os.urandom(25_000), "--urgent --allow-shrink")
    trucks = start_both()
    until(lambda: all(has(name, "rev", revocation) for name in PORTS), 5)
billed, twins = (nat.billed() for nat in nats)
allowed = min(BUDGET, twins + 0.03 * BUDGET)
done(billed <= allowed, f"{billed} bytes in {time.time() - began:.0f} s, where {allowed:.0f} are allowed")
