"""A truck's check takes 6 s. A script for a flapping modem sends SIGHUP every 4 s, and the config stays the same.

A revocation that passes the check must become active. Instead each reload throws the verdict away, so it never does.
`--control` sends no signal.
"""

import time

from rigs.reloads import configure, hang_up
from rigs.services import CONTROL, active, done, issuer, must, need, publish, read, start, until, write

link = issuer()
write("check", "#!/bin/sh\necho >>runs\nsleep 6\n", 0o755)
configure("t.toml", data="t", trust="iss/trust.json", link=[link().split()[1]], check=["rev=./check"])
must("device init --config t.toml")
truck = start("device run --config t.toml")
publish("deny 17", flags="--urgent")
need(until(lambda: read("runs"), 60), "the check did not start")
began = time.time()
while not active() and time.time() < began + 40:
    CONTROL or hang_up(truck)
    until(active, 4)
done(bool(active()), f"after {time.time() - began:.0f} s the truck has {active()}, and the check has run {len(read('runs'))} times")
