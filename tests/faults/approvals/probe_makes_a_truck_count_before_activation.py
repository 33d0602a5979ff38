"""A truck's acknowledgement of a revocation is lost, and its check takes a long time. It then hears nothing, and of all that it
sends only its probes arrive. They show that it knows of the revocation.
Right: it does not count as having it. With --control nothing is lost.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.approvers import guests, report
from rigs.counted import hold_checks, idle_truck
from rigs.wires import CONTROL, done, drop, need, publish, status, until

idle_truck("&nat=6s&budget=20MB"), hold_checks(True)
CONTROL or drop("udp dport 7100")
publish("rev", b"deny 1\ndeny 17\n", "--urgent")
version = report(7200)["releases"][0]["version"]
need(until(lambda: status("truck")["classes"]["rev"]["newest_version"] == version, 60), "the push did not arrive")
CONTROL or drop("udp dport 7100 drop; udp sport 7100")
time.sleep(10)
CONTROL or drop("udp dport 7100 @th,64,8 != { 0xf2, 0xf7 } drop; udp sport 7100")
watched_until = time.time() + 25
while time.time() < watched_until:
    if guests(report(7200), "rev")["current"]:
        done(False, "the truck counts as having a revocation that its check has yet to pass")
    time.sleep(0.2)
done(True, f"the counts are {guests(report(7200), 'rev')}")
