"""Two days ago a delegate published six classes of 300 KB urgently, ran its daemon for a moment, and was switched off. All clocks are right. A depot has run since.
Today a gateway with a 4 kbit/s beam restarts beside the depot, and the issuer then publishes a revocation of V bytes (15,000).
Right: a truck that lacks only that has it in 6 s a KB plus 5 s (L15), on a loss-free beam. With --control the delegate ran no daemon.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import time

from rigs.bucket import CONTROL, active, done, link, must, need, publish, start, stop, until

THEIRS = ["maps", "routes", "tolls", "yards", "docks", "fuel"]
THEN, SIZE = -2 * 86400, int(os.environ.get("V") or 15_000)
must("issuer init A --stamp-bits 8", THEN)
key = must("issuer keygen maps.key").stdout.strip()
must(f"issuer rotate A --delegate {key}={','.join(THEIRS)}", THEN)
shutil.copy("A/trust.json", ".")
must("issuer join M --trust trust.json --key maps.key", THEN)
first = os.urandom(5000)
publish("A", first, clock=THEN)
[publish("M", os.urandom(300_000), "--urgent", cls=cls, clock=THEN) for cls in THEIRS]
must("issuer export A ours", THEN), must("issuer export M theirs", THEN)
for name in "depot", "gateway", "truck":
    must(f"device init {name} --trust trust.json"), must(f"device import {name} ours"), must(f"device import {name} theirs")
start(f"device run depot --trust trust.json {link(7403)}")
then = [start(f"issuer run {at} {link(port, 7403)}", THEN) for at, port in [("A", 7401), ("M", 7402)][: 1 if CONTROL else 2]]
time.sleep(8)
[stop(p) for p in then]
start(f"issuer run A {link(7401, 7403)}")
time.sleep(8)
start("device run truck --trust trust.json --link=udp://127.0.0.1:7404?direction=receive")
start(f"device run gateway --trust trust.json {link(7406, 7403)} --link=udp://127.0.0.1:7405?peer=127.0.0.1:7404&direction=send&rate=4kbit&mtu=256")
time.sleep(15)
revoked = first + os.urandom(SIZE)
publish("A", revoked, "--urgent")
need(until(lambda: active("gateway") == revoked, 20), "the gateway got nothing")
began, limit = time.time(), 6 * SIZE / 1000 + 5
ok = until(lambda: active("truck") == revoked, max(limit, 200))
took = time.time() - began
done(ok and took <= limit, f"after {took:.0f} s, of {limit:.0f} allowed, the truck {'has' if ok else 'lacks'} the revocation")
