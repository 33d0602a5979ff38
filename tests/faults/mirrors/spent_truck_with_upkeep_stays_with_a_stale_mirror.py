"""As spent_truck_stays_with_a_stale_mirror, with a budget of 2 MB, whose upkeep can pay for a request every two minutes.

It is right to leave the stale mirror, and to get a small revocation. `--control` leaves out the budget. The truck's clock runs
ten times as fast, from a day behind, so only an older heartbeat than the truck's own looks stale.
"""

import os
import shutil
import time

from rigs.certificates import problems
from rigs.gateways import name_gateways
from rigs.mirrors import FAST_CLOCK
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, read, run, start, stop, until

SPEED = 10
used, stale = [], []


def rule(request):
    used.append(request.server)
    request.path = ("/old" if request.server in stale else "/mirror") + request.path


name_gateways("127.0.0.1", "127.0.0.2")
fleet(), publish("list", b"allow")
for number in range(40):
    publish(f"maps{number}", os.urandom(30_000))
writer = issuer(more="--mirror mirror")
need(until(lambda: len(read("mirror/heartbeats") or b"") > 50, 60), "no mirror was written")
stop(writer)
old = read("mirror/heartbeats")
start("issuer run iss --mirror mirror", env=FAST_CLOCK | {"FAKETIME": "+600", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
need(until(lambda: read("mirror/heartbeats") != old, 90), "no later heartbeat came")
web(host="127.0.0.1").rule = web(host="127.0.0.2").rule = rule
device("truck", "http://gateways.test:8080?poll=2s" + ("" if CONTROL else "&budget=2MB"), env=FAST_CLOCK | {"FAKETIME": f"-1d x{SPEED}"})
need(until(lambda: has("truck", "list", b"allow"), 90), "the first version did not come")
need(CONTROL or until(lambda: "holding back all" in run("device status truck"), 150), f"the budget is not spent: {problems('truck')}")
time.sleep(5)

shutil.copytree("mirror", "old", ignore=shutil.ignore_patterns(".*"))
open("old/heartbeats", "wb").write(old)
stale.append(used[-1])
publish("list", b"deny 17", "--urgent")
began = time.time()
ok = until(lambda: has("truck", "list", b"deny 17"), 120)
done(ok, f"the revocation {'came after' if ok else 'has not come in'} {(time.time() - began) * SPEED:.0f} s")
