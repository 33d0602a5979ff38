"""The issuer names its gateway in `peer=`, as one behind a firewall would, and the gateway has 2,200 guests. It restarts.
Right: a truck with `confirm=1m` is never unconfirmed for over two minutes, here 150 s. In the control the gateway has 1,000 guests.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.gateways import crowd, guests
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, stop, until

COUNT = 1_000 if CONTROL else 2_200
fleet()
publish("rev", b"deny 1\n")
gateway = device("gw", "udp://127.0.0.1:7402?rate=50Mbit")
issuer("udp://127.0.0.1:0?peer=127.0.0.1:7402")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402&confirm=1m")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the release did not arrive")
crowd(7402, COUNT)
time.sleep(5)
stop(gateway)
device("gw", "udp://127.0.0.1:7402?rate=50Mbit")
worst = {"gw": 0, "truck": 0}
for _ in range(int(os.environ.get("MINUTES", "3"))):
    crowd(7402, COUNT)
    need(guests("gw") > COUNT * 0.95, "the crowd was not let in")
    for _ in range(20):
        time.sleep(3)
        worst = {name: max(age, status(name)["classes"]["rev"]["confirmed_age_s"]) for name, age in worst.items()}
done(worst["truck"] < 150, f"the gateway went unconfirmed for {worst['gw']:.0f} s, and its truck for {worst['truck']:.0f} s")
