"""A gateway is stopped for a minute, and comes back as c853730, with a revocation. A truck that leaves coverage and is then given an
earlier gateway by a balancer sees the same. The truck echoes each challenge with its word, which that release refuses.
Right (G6): the truck has the revocation at its next poll, within 20 s of the first challenge. In the control the release stays the same.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess
import time

from rigs.gateways import Nat
from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, publish, stop, until

LATER = BIN if CONTROL else os.environ.get("DRIFTCAST_C853730")
LINKS = "udp://127.0.0.1:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7400"
need(LATER, "the earlier release is not given")
fleet()
publish("rev", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
gateway, nat = device("gw", *LINKS), Nat(7403, 7402)
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7403&nat=12s")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the release did not arrive")
time.sleep(6)
stop(gateway)
publish("rev", b"deny 2\n", "--urgent")
time.sleep(60)
need(subprocess.run([LATER, "device", "init", "later", "--trust", "trust.json"], capture_output=True).returncode == 0, "no enrolment")
nat.down.clear()
device("later", *LINKS, executable=LATER)
need(until(lambda: nat.down and has("later", "rev", b"deny 2\n"), 60), "the gateway was not polled")
arrived = until(lambda: has("truck", "rev", b"deny 2\n"), int(os.environ.get("WAIT", "30")))
waited_s = time.time() - nat.down[0][0]
done(arrived and waited_s < 20, f"the truck {'has' if arrived else 'lacks'} the revocation {waited_s:.0f} s after the first challenge")
