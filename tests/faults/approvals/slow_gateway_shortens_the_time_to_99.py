"""A revocation waits 15 s for the issuer's daemon, and the gateway's clock is an hour slow.
Right: the time to 99% counts from publication. With --control the clock is right.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.approvers import guests, report
from rigs.rollouts import clock
from rigs.wires import CONTROL, device, done, fleet, issuer, need, publish, until

fleet()
device("gateway", "udp://127.0.0.1:7100?peer=127.0.0.1:7000", more="--api 7200", env=os.environ | clock(0 if CONTROL else -3600))
device("truck", "udp://127.0.0.1:7300?peer=127.0.0.1:7100")
began = time.time()
publish("rev", b"deny 17\n", "--urgent"), time.sleep(15)
issuer("udp://127.0.0.1:7000?peer=127.0.0.1:7100")
need(until(lambda: guests(report(7200), "rev")["current"], 90), "the truck is not counted")
said = report(7200)["releases"][0]["guests"]["time_to_99"]
took_s = time.time() - began
done(said["is_measured"] and 14 <= said["to_s"] <= took_s + 3, f"it took 15 to {took_s:.0f} s, and the report says {said}")
