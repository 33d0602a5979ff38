"""A truck that seldom polls is in a tunnel while its gateway pushes a revocation, and then 13 routine releases of another class.
Right: the revocation's later rounds reach the truck once it is out, long before its next keepalive. With --control there are only 3
routine releases.
Usage: routine_pushes_end_a_revocations_rounds.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.wires import CONTROL, device, done, drop, fleet, has, issuer, need, publish, until

fleet()
publish("rev", b"allow 17")
issuer("udp://127.0.0.1:7000")
device("gw", "udp://127.0.0.1:0?peer=127.0.0.1:7000", "udp://127.0.0.1:7402")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402&confirm=15m&nat=10m")
need(until(lambda: has("truck", "rev", b"allow 17"), 20), "no first delivery")
time.sleep(10)  # By then the truck's link has closed, and its early keepalives are over.
drop("udp sport 7402")
publish("rev", b"DENY 17", "--urgent")
for number in range(3 if CONTROL else 13):
    publish("geo", b"zone %d" % number)
    need(until(lambda: has("gw", "geo", b"zone %d" % number), 20), "the gateway lacks a routine release")
    time.sleep(0.3)
time.sleep(12)  # A routine push's rounds take 8 s.
drop(None)
ok = until(lambda: has("truck", "rev", b"DENY 17"), 75)
done(ok, f"within 75 s of leaving the tunnel, the truck {'has' if ok else 'lacks'} the revocation")
