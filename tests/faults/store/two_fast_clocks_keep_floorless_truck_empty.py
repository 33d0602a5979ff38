"""A truck's clock is two days fast at its first start, and the issuer's is 90 s fast. Both are put right by hand.
The truck then loses its floor, and has ten minutes with the issuer, which publishes a revocation.
Right: it recovers, and has the revocation.  In the control only the truck's clock was wrong.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test, or `device adopt` did not end the wait."""

import json
import shutil
import time

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, rules, start, stop, until

ISSUERS_ERROR_S = 0 if CONTROL else 90
must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", rules("allow 17"))
issuer = start(f"issuer run A {link(7400)}", ISSUERS_ERROR_S)
must("device init truck --trust trust.json")
truck = start(f"device run truck --trust trust.json {link(7401, 7400)}", 2 * 86_400)
report = lambda: json.loads(must("device status truck --json").stdout)
need(until(lambda: active("truck") and report()["heartbeat_age_s"], 30), "no delivery")
stop(truck)
stop(issuer)
shutil.rmtree("truck.floor")
start(f"issuer run A {link(7400)}")
truck = device("truck", 7401, 7400)
time.sleep(3)
publish("A", rules("deny 17"), "--urgent")
has_it = lambda: active("truck") == rules("deny 17")
has_recovered, shown = until(has_it, 600), report()
stop(truck)
must("device init truck --trust trust.json")
must("device adopt truck --never-restored")
device("truck", 7401, 7400)
need(until(has_it, 30), "the truck waits even after `device adopt`")
done(has_recovered, f"{shown['classes']['rev']['state']}, with a heartbeat that it takes for {shown['heartbeat_age_s']} s old")
