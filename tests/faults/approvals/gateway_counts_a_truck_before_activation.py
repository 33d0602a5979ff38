"""A gateway pushes a small revocation to an idle truck, whose check takes a long time.
Right: the truck does not count as having it until it is active, and does soon after. With --control the check is quick.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.approvers import guests, report
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

open("check", "w").write(f"#!/bin/sh\nwhile [ -e {os.getcwd()}/hold ]; do sleep 0.1; done\n")
os.chmod("check", 0o755)
fleet(), publish("rev", b"deny 1\n"), issuer("udp://127.0.0.1:7000")
device("gateway", "udp://127.0.0.1:7100", "udp://127.0.0.1:0?peer=127.0.0.1:7000", more="--api 7200")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7100", more=f"--check rev={os.getcwd()}/check --check-timeout 600")
need(until(lambda: guests(report(7200), "rev")["current"], 60), "the truck is not counted")
need(until(lambda: any(it.get("idle_peers") for it in status("gateway")["transports"]), 90), "the truck is never idle")
CONTROL or open("hold", "w").close()
publish("rev", b"deny 1\ndeny 17\n", "--urgent")
need(until(lambda: has("gateway", "rev", b"deny 1\ndeny 17\n"), 60), "the gateway lacks the revocation")
watched_until = time.time() + 6
while not CONTROL and time.time() < watched_until:
    if guests(report(7200), "rev")["current"]:
        done(False, "the truck counts as having a revocation that its check has yet to pass")
CONTROL or os.remove("hold")
need(until(lambda: has("truck", "rev", b"deny 1\ndeny 17\n"), 60), "the truck lacks the revocation")
done(until(lambda: guests(report(7200), "rev")["current"], 20), f"once it is active, the counts are {guests(report(7200), 'rev')}")
