"""A revocation waits 15 s for the issuer's daemon, and the keys are rotated meanwhile. The gateway dates the release from
when it heard it, so the report says that 99% had it within a second or two, and calls that measured.
Right: the time to 99% counts from publication, or is not called measured. With --control the keys stay.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.approvers import guests, report
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, until

fleet(), device("gateway", "udp://127.0.0.1:7100?peer=127.0.0.1:7000", more="--api 7200")
device("truck", "udp://127.0.0.1:7300?peer=127.0.0.1:7100")
publish("rev", b"deny 17\n", "--urgent"), time.sleep(15)
CONTROL or run("issuer rotate iss")
issuer("udp://127.0.0.1:7000?peer=127.0.0.1:7100")
need(until(lambda: has("truck", "rev", b"deny 17\n") and guests(report(7200), "rev")["current"], 90), "the truck is not counted")
said = max(report(7200)["releases"], key=lambda it: it["version"])["guests"]["time_to_99"]
done(not said["is_measured"] or said["to_s"] >= 14, f"the revocation took over 15 s to reach the truck, and the report says {said}")
