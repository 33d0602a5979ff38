"""A truck's clock is an hour fast at its first start, as a hardware clock in local time is, and is then put right by hand.
Later the truck loses its floor. Its clock is right, and it has ten minutes with the issuer, which publishes a revocation.
Right: it recovers, and has the revocation.  In the control the clock was never wrong.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import shutil
import time

from rigs.bucket import (
    CONTROL,
    active,
    device,
    done,
    link,
    must,
    need,
    publish,
    rules,
    start,
    stop,
    until,
)

must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", rules("allow 17"))
start(f"issuer run A {link(7400)}")
must("device init truck --trust trust.json")
first = start(f"device run truck --trust trust.json {link(7401, 7400)}", 0 if CONTROL else 3600)
need(until(lambda: active("truck"), 30), "no delivery")
stop(first)
second = device("truck", 7401, 7400)
for n in range(3):
    time.sleep(6)
    publish("A", rules("allow 17", n))
need(until(lambda: active("truck") == rules("allow 17", 2), 30), "no delivery")
stop(second)
shutil.rmtree("truck.floor")
device("truck", 7401, 7400)
time.sleep(3)
publish("A", rules("deny 17"), "--urgent")
has_it = until(lambda: active("truck") == rules("deny 17"), 600)
report = json.loads(must("device status truck --json").stdout)
rev = report["classes"]["rev"]
done(
    has_it, f"{rev['state']}, version {rev['version']}, clock {report['clock']}, heartbeat {report['heartbeat_age_s']} s old: {rev['note']}"
)
