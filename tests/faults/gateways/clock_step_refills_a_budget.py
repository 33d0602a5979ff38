"""A truck with `budget=1MB` and no time service spends what it can on a large release, and restarts. Its wall clock then steps two days on.
That happens three times.
Right: it carries no more than its buckets hold, which is 30% of the budget, and their refill. With --control the clock does not step."""

import os
import time
from pathlib import Path

from rigs.gateways import Nat
from rigs.rollouts import clock
from rigs.wires import CONTROL, DIR, device, done, fleet, issuer, need, publish, status, stop, until

BUDGET, LINK = 1_000_000, "udp://127.0.0.1:0?peer=127.0.0.1:7403&budget=1MB"
CLOCK = clock(0) | {"FAKETIME_TIMESTAMP_FILE": f"{DIR}/clock", "FAKETIME_CACHE_DURATION": "1"}
del CLOCK["FAKETIME"]


def set_clock(days):
    Path("next").write_text(f"+{days}d\n"), os.replace("next", "clock")


fleet(), publish("maps", os.urandom(BUDGET), "--urgent"), issuer("udp://127.0.0.1:7400"), set_clock(0)
nat, began, truck = Nat(7403, 7400), time.time(), device("truck", LINK, env=CLOCK)
need(until(lambda: nat.billed() > BUDGET / 10, 60), "too little was fetched")
need(status("truck")["clock"] != "synchronised", "this machine has a time service")
for days in (2, 4, 6):
    stop(truck)
    if "STEPS_WHILE_STOPPED" in os.environ and not CONTROL:
        set_clock(days)
    truck = device("truck", LINK, env=CLOCK)
    need(until(lambda: status("truck")["daemon"] == "running", 60), "no start")
    time.sleep(3)
    CONTROL or set_clock(days)
    time.sleep(12)
allowed = BUDGET * (0.3 + 0.7 * (time.time() - began) / 86400)
done(nat.billed() <= allowed, f"{nat.billed()} bytes in {time.time() - began:.0f} s, where {allowed:.0f} are allowed")
