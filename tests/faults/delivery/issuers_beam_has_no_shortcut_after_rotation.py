"""A revocation of a few bytes is published, the keys are rotated, and a routine release then adds 300 KB. The issuer's own beam has 4 kbit/s.
Right: a truck that has the version before gets the revocation within ten minutes. With --control there is no rotation.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, publish, run, status, until

WAIT = int(os.environ.get("WAIT", 600))
fleet()
first = os.urandom(20_000)
revoked = first + os.urandom(600)
later = revoked + os.urandom(300_000)
publish("rev", first)
run("device init truck --trust trust.json"), run("issuer export iss parcel"), run("device import truck parcel")
issuer("udp://127.0.0.1:0?peer=127.0.0.1:7403&direction=send&rate=4kbit&mtu=256")
publish("rev", revoked, "--urgent")
time.sleep(3)
if not CONTROL:
    run("issuer rotate iss")
time.sleep(5)
publish("rev", later)
time.sleep(3)
device("truck", "udp://127.0.0.1:7403?direction=receive")
began = time.time()
ok = until(lambda: has("truck", "rev", revoked) or has("truck", "rev", later), WAIT)
done(ok, f"after {time.time() - began:.0f} s the truck {'has' if ok else 'lacks'} the revocation; {status('truck')['classes']['rev']['progress']}")
