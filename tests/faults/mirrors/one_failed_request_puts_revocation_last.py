"""A truck fetches a routine bundle of 8 MB from a mirror at 64 kbit/s. A small revocation of another class is published, and
the first request for its payload gets a 503. Right: the truck asks again, and has the revocation within a minute,
and not after the 18 minutes of the routine bundle. With --control no request fails.
Usage: one_failed_request_puts_revocation_last.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.mirrors import LINK
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

fleet()
publish("rev", b"allow all")
publish("maps", os.urandom(8_000_000))
issuer(more="--mirror mirror")
need(until(lambda: os.path.exists("mirror/head"), 60), "no mirror")
server = web()
device("truck", f"{LINK}?rate=64kbit&poll=2s")
need(until(lambda: has("truck", "rev", b"allow all") and len(server.asked) > 12, 60), "no first delivery")
old, failed = set(os.listdir("mirror/payloads")), []


def fail_once(request):
    if not CONTROL and not failed and "payloads/" in request.path and os.path.basename(request.path) not in old:
        failed.append(request.path)
        return request.answer(503)
    return False


server.rule = fail_once
publish("rev", b"DENY", "--urgent")
began, before = time.time(), len(server.asked)
has_come = until(lambda: has("truck", "rev", b"DENY"), int(os.environ.get("WAIT", 60)))
need(CONTROL or failed, "the revocation's payload was never requested")
requests, retries = len(server.asked) - before, sum(path in failed for path in server.asked) - len(failed)
took = f"{time.time() - began:.0f} s and {requests} requests, of which {retries} repeated a failed one"
done(has_come, f"the truck {'has' if has_come else 'lacks'} the revocation after {took}")
