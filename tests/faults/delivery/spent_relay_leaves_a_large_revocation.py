"""A roadside unit that only relays a class fetches its revocation from its budget's reserve, so that the truck behind it gets it.

The revocation has 45 KB, which the reserve could pay for.
The unit's uplink has a budget, whose ordinary part a routine class has spent. In the control the unit takes the class too.
"""

import json
import os
import shutil
import sys
import time

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, rules, run, start, until

must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", rules())
start(f"issuer run A {link(7401)}")
classes = "--class signs" + " --class rev" * CONTROL
must(f"device init unit --trust trust.json {classes}")
start(f"device run unit --trust trust.json {classes} {link(7402, 7401)}&budget=1MB&relay=all {link(7403)}")
device("truck", 7404, 7403)
need(until(lambda: active("truck") == rules(), 20), "the truck got nothing")


def uplink():
    return next(t for t in json.loads(run("device status unit --json").stdout)["transports"] if "7402" in t["name"])


publish("A", os.urandom(2_000_000), cls="signs")
need(until(lambda: "all but urgent" in (uplink()["problem"] or ""), 30), "the budget was not spent")
time.sleep(5)
revoked = rules() + os.urandom(45_000)
publish("A", revoked, "--urgent")
began = time.time()
ok = until(lambda: active("truck") == revoked, 620 if "--long" in sys.argv else 60)
shown = json.loads(run("device status truck --json").stdout)["classes"]["rev"]
done(ok, f"{time.time() - began:.0f} s after the revocation the truck is {shown['state']} {shown['progress']}; the uplink says: {uplink()['problem']}")
