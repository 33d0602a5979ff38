"""A gateway first starts after a revocation that is a patch, and a broken routine release that is none.

A new truck reads its `--serve`, and rejects the routine release. It is right for the truck to get the revocation. A reader cannot
ask for the checkpoint, so the gateway must fetch that unasked. `--control` starts the gateway before the revocation.
"""

import os

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

open("check", "w").write("#!/bin/sh\n! grep -qa BROKEN\n"), os.chmod("check", 0o755)
UPLINK = "udp://127.0.0.1:0?peer=127.0.0.1:7400"
gateway = lambda: device("gateway", UPLINK, more="--serve 127.0.0.1:8081")
first, broken = os.urandom(300_000), b"BROKEN" + os.urandom(40_000)
revocation = first + os.urandom(5_000)
fleet(), issuer("udp://127.0.0.1:7400")
gateway() if CONTROL else device("witness", UPLINK)
for data, flags in [(first, ""), (revocation, "--urgent"), (broken, "")]:
    publish("list", data, flags)
    need(until(lambda data=data: has("gateway" if CONTROL else "witness", "list", data), 60), "a release did not come")
if not CONTROL:
    gateway()
need(until(lambda: has("gateway", "list", broken), 60), "the gateway lacks the routine release")
device("truck", "http://127.0.0.1:8081?poll=5s", more="--check list=./check")
ok = until(lambda: has("truck", "list", revocation), 40)
done(ok, f"the truck has the revocation: {ok}")
