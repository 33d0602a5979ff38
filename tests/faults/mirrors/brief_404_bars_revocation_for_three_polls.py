"""A truck polls a mirror every five minutes. A cache answers 404 for a revocation's payloads for three seconds, as the manual allows.
Right: the truck has the revocation within ten minutes. With --control the cache answers 503. The truck's clock runs 10 times as fast.
Usage: brief_404_bars_revocation_for_three_polls.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.mirrors import LINK
from rigs.web import fast_clock, web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, read, stop, until

SPEED = int(os.environ.get("SPEED", 10))
fleet()
publish("rev", b"allow all")
issuer(more="--mirror mirror")
server, asked_at = web(), []
truck = device("truck", f"{LINK}?poll=5m")
need(until(lambda: has("truck", "rev", b"allow all"), 60), "no first delivery")
stop(truck)
head = read("mirror/head")
publish("rev", b"DENY", "--urgent")
need(until(lambda: read("mirror/head") != head, 60), "the mirror lacks the revocation")


def miss_briefly(request):
    if "payloads/" in request.path:
        asked_at.append(time.time())
        return asked_at[-1] - asked_at[0] < 3 / SPEED and request.answer(503 if CONTROL else 404)
    return False


server.rule, began = miss_briefly, time.time()
device("truck", f"{LINK}?poll=5m", env=fast_clock(SPEED))
until(lambda: has("truck", "rev", b"DENY"), 1_000 / SPEED)
took_s = (time.time() - began) * SPEED
done(took_s < 600, f"the revocation took {took_s:.0f} s")
