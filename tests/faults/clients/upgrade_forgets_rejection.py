"""The daemon of c62db97 has rejected a revocation, with a check that takes 8 s. It is upgraded, with the same flags and directory.
Right: `--max-age` never passes. In the control this program runs both times.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs import services
from rigs.services import CONTROL, active, bridging_issuer, done, must, need, publish, run, start, status, stop, until

new, link = services.BIN, bridging_issuer()
need(os.environ.get("DRIFTCAST_C62DB97"), "set DRIFTCAST_C62DB97")
services.BIN = first = new if CONTROL else os.environ["DRIFTCAST_C62DB97"]
flags = (f"device run t --trust iss/trust.json {link()} --check", "rev=/bin/sh -c 'grep -q deny || { sleep 8; false; }'")
must("device init t --trust iss/trust.json")
daemon = start(*flags)
services.BIN = new
publish(b"deny 17\n")
need(until(active, 60), "the first bundle did not come")
publish(b"DENY 17\nDENY 18\n", flags="--urgent")
services.BIN = first
need(until(lambda: status()["classes"]["rev"]["state"] == "rejected", 60), "not rejected")
stop(daemon)
services.BIN = new
need(run("device status t --max-age 1d").returncode == 2, "--max-age passes already")
start(*flags)
passed = []
for second in range(10):
    passed += [second] * run("device status t --max-age 1d").ok
    time.sleep(1)
done(not passed, f"--max-age passed in seconds {passed} after the start")
