"""A truck with `budget=1MB` spends what it can on a large release. It then starts 40 times, each time with a damaged budget's file and a
new revocation of 25 kB to fetch.
Right: it carries no more than its budget.
With --control the file is sound."""

import os
import time
from pathlib import Path

from rigs.gateways import Nat
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, stop, until

BUDGET, LINK = 1_000_000, "udp://127.0.0.1:0?peer=127.0.0.1:7403&budget=1MB"
fleet(), publish("rev", os.urandom(BUDGET), "--urgent"), issuer("udp://127.0.0.1:7400")
nat, began, truck = Nat(7403, 7400), time.time(), device("truck", LINK)
need(until(lambda: nat.billed() > BUDGET / 10, 60), "too little was fetched")
time.sleep(5)
for _ in range(40):
    stop(truck)
    for file in [] if CONTROL else Path("truck/budgets").glob("*.json"):
        file.write_bytes(b"?" * file.stat().st_size)
    publish("rev", revocation := os.urandom(25_000), "--urgent --allow-shrink")
    truck = device("truck", LINK)
    until(lambda: has("truck", "rev", revocation), 5)
done(nat.billed() <= BUDGET, f"{nat.billed()} bytes in {time.time() - began:.0f} s, where {BUDGET} are allowed")
