"""A truck polls static files every minute, and has seen that the server holds no poll. One request is then never answered, as
when one worker of a proxy hangs, and a revocation is published. Every other request would be answered at once.
Right: the truck gives that request up after about 30 s, and has the revocation within five minutes.
With --control every request is answered. The truck's clock runs 10 times as fast.
Usage: unanswered_poll_of_static_mirror_lasts_ten_minutes.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.mirrors import LINK
from rigs.web import fast_clock, web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

SPEED = int(os.environ.get("SPEED", 10))
fleet()
publish("rev", b"allow all")
issuer(more="--mirror mirror")
need(until(lambda: os.path.exists("mirror/head"), 60), "no mirror")
server, hung = web(), []
device("truck", LINK, env=fast_clock(SPEED))
need(until(lambda: has("truck", "rev", b"allow all") and sum("/head" in path for path in server.asked) >= 3, 200), "no first delivery")


def hang_once(request):
    if not hung and "/head" in request.path:
        hung.append(request.path)
        time.sleep(0 if CONTROL else 3_600)


server.rule = hang_once
need(until(lambda: hung, 200), "no further poll")
publish("rev", b"DENY", "--urgent")
began = time.time()
is_in_time = until(lambda: has("truck", "rev", b"DENY"), 300 / SPEED)
links = [(link["up"], link["problem"]) for link in status("truck")["transports"]]
until(lambda: has("truck", "rev", b"DENY"), 400 / SPEED)
done(is_in_time, f"the revocation took {(time.time() - began) * SPEED:.0f} s, and status said {links}")
