"""A slow check is testing a bundle when a reload replaces it with one that refuses that bundle.
Right: the bundle was not active at the reload, so it must pass the new check. With --control the bundle comes after the reload.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.reloads import configure, reload
from rigs.services import CONTROL, active, done, issuer, must, need, publish, start, status, until, write
from rigs.verdicts import verdict

settings = {"data": "t", "trust": "iss/trust.json", "link": [issuer()().split()[1]]}
publish("good")
configure("t.toml", **settings, check=["rev=sh -c 'grep -q good || { touch began; until test -e go; do sleep 0.1; done; }'"])
must("device init --config t.toml")
truck = start("device run --config t.toml")
need(until(active, 30), "no bundle")
if not CONTROL:
    publish("bad!")
    need(until(lambda: os.path.exists("began"), 30), "the check did not begin")
reload(truck, "t.toml", **settings, check=["rev=grep -q good"])
if CONTROL:
    publish("bad!")
time.sleep(3)
need(active() == b"good", "the bundle was active too soon")
write("go", "")
need(until(lambda: active() != b"good" or status()["classes"]["rev"]["state"] == "rejected", 40), "no verdict")
done(active() == b"good", f"the active bundle is {active()}, and --max-age exits with {verdict()}")
