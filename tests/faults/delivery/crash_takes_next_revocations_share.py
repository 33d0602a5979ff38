"""A new revocation gets its half of what is sealed, though the gateway was killed before it came.

A beam with `budget=1MB` has spent its ordinary part, and the shares of four revocations. The fifth has a few bytes, and a share of
about 2 KB. In the control the gateway is stopped with SIGTERM, and not killed. `--long` waits the full ten minutes.
"""

import json
import os
import shutil
import sys
import time

from rigs.bucket import CONTROL, active, done, link, must, need, publish, run, start, until

must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", os.urandom(5000), cls="rules")
publish("A", "deny 0")
start(f"issuer run A {link(7401)}")
for name in ("gateway", "truck"):
    must(f"device init {name} --trust trust.json")
start("device run truck --trust trust.json --link=udp://127.0.0.1:7404?direction=receive")
BEAM = "udp://127.0.0.1:7405?peer=127.0.0.1:7404&direction=send&rate=200kbit&mtu=256&budget=1MB"
line = f"device run gateway --trust trust.json {link(7403, 7401)} --link={BEAM}"
gateway = start(line)


def problem():
    links = json.loads(run("device status gateway --json").stdout).get("transports") or ()
    return next((it["problem"] or "" for it in links if "7405" in it["name"]), "")


need(until(lambda: "holding back" in problem(), 90), "the budget was not spent")
for number in range(1, 5):
    body = f"deny {number}".encode()
    publish("A", body, "--urgent")
    need(until(lambda body=body: active("truck") == body and "all data" in problem(), 90), f"revocation {number} did not arrive")
gateway.terminate() if CONTROL else gateway.kill()
gateway.wait()
start(line)
need(until(problem, 20), "no start")
time.sleep(2)
publish("A", "deny 5", "--urgent")
began = time.time()
need(until(lambda: active("gateway") == b"deny 5", 20), "the gateway got nothing")
ok = until(lambda: active("truck") == b"deny 5", 620 if "--long" in sys.argv else 60)
done(ok, f"after {time.time() - began:.0f} s the truck holds {active('truck')}; the beam says: {problem()}")
