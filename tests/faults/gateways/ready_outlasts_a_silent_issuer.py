"""A gateway's link to the issuer has `nat=10m`, and the issuer dies.
Right: /ready turns to 503 within 65 s, here 100. In the control the link has no `nat`.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.gateways import ready
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

fleet()
publish("rev", b"deny 1\n")
office = issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7400" + ("" if CONTROL else "&nat=10m"), more="--api 127.0.0.1:7401")
need(until(lambda: has("gw", "rev", b"deny 1\n"), 60), "the release did not arrive")
time.sleep(10)
need(ready() == 200, "the gateway is not ready")
office.kill()
began = time.time()
turned = until(lambda: time.sleep(1) or ready() == 503, int(os.environ.get("WAIT", "100")))
done(turned, f"/ready is {ready()} after {time.time() - began:.0f} s; link problem: {status('gw')['transports'][1]['problem']}")
