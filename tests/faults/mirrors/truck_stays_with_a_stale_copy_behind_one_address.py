"""Two static mirrors have one address each. One is behind a load balancer, which keeps a connection with a server whose writer has
died. The other is behind a cache that keeps every answer, unless a request asks for a fresh one.

A truck at each stays with the old head for good. It is right to notice that, with no option, and to get a revocation.
`--control` leaves both mirrors sound. The trucks' clocks run ten times as fast.
"""

import shutil
import time

from rigs.certificates import problems
from rigs.web import fast_clock, web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, read, until

SPEED, TRUCKS = 10, ["balanced", "cached"]
stuck, is_stale = set(), []


def rule(request):
    truck, _, path = request.path[1:].partition("/")
    stuck.update([request.client_address] * (not is_stale))
    is_old = request.client_address in stuck if truck == "balanced" else "Cache-Control" not in request.headers
    request.path = f"/{'old' if is_stale and is_old and not CONTROL else 'mirror'}/{path}"


fleet(), publish("list", b"allow"), issuer(more="--mirror mirror")
need(until(lambda: len(read("mirror/heartbeats") or b"") > 50 and read("mirror/head"), 60), "no mirror was written")
web().rule = rule
for truck in TRUCKS:
    device(truck, f"http://127.0.0.1:8080/{truck}", env=fast_clock(SPEED))
need(until(lambda: all(has(truck, "list", b"allow") for truck in TRUCKS), 60), "the first version did not come")
shutil.copytree("mirror", "old", ignore=shutil.ignore_patterns(".*"))
is_stale.append(True)
publish("list", b"deny 17", "--urgent")
lacking = lambda: [truck for truck in TRUCKS if not has(truck, "list", b"deny 17")]
began = time.time()
until(lambda: not lacking(), 180)
done(not lacking(), f"after {(time.time() - began) * SPEED:.0f} s these lack it: { ({truck: problems(truck) for truck in lacking()}) }")
