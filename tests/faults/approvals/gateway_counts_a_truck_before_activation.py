"""A gateway pushes a small revocation to an idle truck, whose check takes a long time.
Right: the truck does not count as having it until it is active, and does soon after. With --control the check is quick.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.approvers import guests, report
from rigs.counted import hold_checks, idle_truck
from rigs.wires import CONTROL, done, has, need, publish, until

idle_truck(), hold_checks(not CONTROL)
publish("rev", b"deny 1\ndeny 17\n", "--urgent")
need(until(lambda: has("gateway", "rev", b"deny 1\ndeny 17\n"), 60), "the gateway lacks the revocation")
watched_until = time.time() + 6
while not CONTROL and time.time() < watched_until:
    if guests(report(7200), "rev")["current"]:
        done(False, "the truck counts as having a revocation that its check has yet to pass")
hold_checks(False)
need(until(lambda: has("truck", "rev", b"deny 1\ndeny 17\n"), 60), "the truck lacks the revocation")
done(until(lambda: guests(report(7200), "rev")["current"], 20), f"once it is active, the counts are {guests(report(7200), 'rev')}")
