"""A truck with a budget of 1 MB has fetched most of a revocation of 150 kB, when one request gets a short login page.
The server obeys ranges before and after. Right: the truck resumes, since its budget pays for the rest.
With --control that request gets a 503 instead.
Usage: one_login_page_ends_a_budgeted_download.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.mirrors import LINK
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

fleet()
publish("rev", b"allow all")
issuer(more="--mirror mirror")
server, ranges = web(), []
device("truck", f"{LINK}?budget=1MB&rate=80kbit&poll=10s")
need(until(lambda: has("truck", "rev", b"allow all"), 60), "no first delivery")


def page_once(request):
    if "Range" in request.headers:
        ranges.append(request.headers["Range"])
        return len(ranges) == 12 and request.answer(503 if CONTROL else 200, b"<p>Log in.</p>")
    return False


server.rule = page_once
publish("rev", revocation := os.urandom(150_000), "--urgent")
need(until(lambda: len(ranges) >= 12, 90), "the truck asked for too few ranges")
has_come = until(lambda: has("truck", "rev", revocation), int(os.environ.get("WAIT", 60)))
problem = status("truck")["transports"][0]["problem"]
done(has_come, f"the truck {'has' if has_come else 'lacks'} the revocation after {len(ranges) - 12} more requests. Status: {problem}")
