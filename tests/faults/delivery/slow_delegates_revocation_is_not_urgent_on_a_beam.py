"""A delegate's new revocation goes out on a beam whose ordinary budget is spent, though the delegate's clock is 7 hours slow.

That is a hardware clock kept in local time. The control has the clock right.
"""

import json
import os
import shutil
import sys
import time

from rigs.bucket import CONTROL, active, done, link, must, need, publish, run, start, until

CLOCK = 0 if CONTROL else -7 * 3600
must("issuer init A --stamp-bits 8")
key = must("issuer keygen maps.key").stdout.strip()
must(f"issuer rotate A --delegate {key}=maps")
shutil.copy("A/trust.json", ".")
must("issuer join M --trust trust.json --key maps.key")
publish("A", os.urandom(5000), cls="rules")
publish("M", "road 1", "--urgent", cls="maps", clock=CLOCK)
start(f"issuer run A {link(7401, 7403)}")
start(f"issuer run M {link(7402, 7403)}", CLOCK)
for name in ("gateway", "truck"):
    must(f"device init {name} --trust trust.json")
start("device run truck --trust trust.json --link=udp://127.0.0.1:7404?direction=receive")
start(f"device run gateway --trust trust.json {link(7403)} --link=udp://127.0.0.1:7405?peer=127.0.0.1:7404&direction=send&rate=100kbit&mtu=256&budget=500kB")


def beam():
    return next((t for t in json.loads(run("device status gateway --json").stdout).get("transports") or () if "7405" in t["name"]), {})


need(until(lambda: active("truck", "maps") and "holding back" in (beam().get("problem") or ""), 90), "the budget was not spent")
time.sleep(15)
publish("M", "road 1 is closed", "--urgent", cls="maps", clock=CLOCK)
began = time.time()
need(until(lambda: active("gateway", "maps") == b"road 1 is closed", 20), "the gateway got nothing")
ok = until(lambda: active("truck", "maps") == b"road 1 is closed", 620 if "--long" in sys.argv else 60)
done(ok, f"after {time.time() - began:.0f} s the truck holds {active('truck', 'maps')}; the beam says: {beam()['problem']}")
