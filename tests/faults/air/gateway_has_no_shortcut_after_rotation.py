"""Two gateways in a row have a revocation and the 400 kB that followed it. The keys are then rotated, and the issuer goes off the air.
Right (B5, L2): trucks behind the second gateway get the revocation within 90 s, on 4 kbit/s or although they reject the successor.
Neither gateway goes back to the revocation's bundle, and the issuer raises no alarm. With --control there is no rotation.
Usage: gateway_has_no_shortcut_after_rotation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.successors import CHECKED, LARGE, REVOKED, begin, judge
from rigs.wires import CONTROL, device, done, has, issuer, need, publish, run, status, stop, until

LATER = LARGE + b"BROKEN"
begin("upper", "lower", "slow", "checking")
daemon = issuer("udp://127.0.0.1:7001")
device("upper", "udp://127.0.0.1:7002?peer=127.0.0.1:7001")
lower = device("lower", "udp://127.0.0.1:7003?peer=127.0.0.1:7002")
for bundle, flags in ((REVOKED, "--urgent"), (LATER, "")):
    publish("rev", bundle, flags)
    need(until(lambda bundle=bundle: has("lower", "rev", bundle), 60), "the issuer did not send the release")
if not CONTROL:
    run("issuer rotate iss")
    need(until(lambda: status("lower")["classes"]["rev"]["version"] >> 40 == 2, 60), "the rotation did not arrive")
time.sleep(10)
run("issuer status iss")
stop(daemon), stop(lower)
if not (has("upper", "rev", LATER) and has("lower", "rev", LATER)):
    done(False, "a gateway went back")
device("lower", "udp://127.0.0.1:7003?rate=4kbit", "udp://127.0.0.1:7004")
device("slow", "udp://127.0.0.1:0?peer=127.0.0.1:7003")
device("checking", "udp://127.0.0.1:0?peer=127.0.0.1:7004", more=CHECKED)
judge("slow", "checking", wait_s=90)
