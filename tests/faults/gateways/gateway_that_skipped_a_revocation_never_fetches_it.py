"""A gateway is down while a revocation is published, and then a broken routine release, which is smaller. Neither is a patch.

Back again, the gateway finishes the routine release first, and so gives the revocation up. Its truck's check rejects the
routine release. It is right for the truck to get the revocation, which the issuer still offers, but the gateway never asks
for it again. `--control` keeps the gateway up. WAIT_S is how long to wait.
"""

import os
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, stop, until

WAIT_S = int(os.environ.get("WAIT_S", "130"))
open("check", "w").write("#!/bin/sh\n! grep -qa BROKEN\n"), os.chmod("check", 0o755)
gateway = lambda: device("gateway", "udp://127.0.0.1:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
truck = lambda name, port: device(name, f"udp://127.0.0.1:0?peer=127.0.0.1:{port}", more="--check list=./check")
first, revocation = os.urandom(1_000_000), os.urandom(1_000_000)
fleet(), publish("list", first), issuer("udp://127.0.0.1:7400")
daemon, away = gateway(), truck("truck", 7402)
need(until(lambda: has("truck", "list", first), 60), "the first version did not come")

stop(away)
if not CONTROL:
    stop(daemon)
publish("list", revocation, "--urgent"), time.sleep(3)
publish("list", broken := b"BROKEN" + os.urandom(200_000))
if not CONTROL:
    gateway()
need(until(lambda: has("gateway", "list", broken), 60), "the gateway lacks the routine release")
truck("truck", 7402), truck("witness", 7400)
need(until(lambda: has("witness", "list", revocation), 60), "the issuer does not offer the revocation")
ok = until(lambda: has("truck", "list", revocation), WAIT_S)
shown = status("truck")["classes"]["list"]
done(ok, "the revocation came" if ok else f"no revocation in {WAIT_S} s; the truck is {shown['state']}, with the revoked bundle")
