"""A truck has a budget of 1 MB a day. Its mirror answers one poll with 50 MB of `103 Early Hints` before the head.
Right: the truck hangs up before it has been sent more than its budget. With --control there is one such answer.
Usage: interim_answers_overrun_budget.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.mirrors import LINK
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

HINT = b"HTTP/1.1 103 Early Hints\r\nLink: </" + b"a" * 950 + b">; rel=preload\r\n\r\n"
fleet()
publish("rev", b"allow all")
issuer(more="--mirror mirror")
server, ended = web(), []
device("truck", f"{LINK}?budget=1MB&poll=5s")
need(until(lambda: has("truck", "rev", b"allow all"), 60), "no first delivery")


def hint(request):
    server.rule = lambda _: False
    try:
        for _ in range(1 if CONTROL else 50_000):
            request.wfile.write(HINT)
    finally:
        ended.append(True)


server.rule = hint
need(until(lambda: ended, 100), "no further poll")
time.sleep(3)
received = status("truck")["transports"][0]["received_bytes"]
done(received <= 1_000_000, f"the truck has read {received} bytes on a budget of 1000000")
