"""A truck with a budget of 1 MB has fetched most of a revocation of 150 kB, when every request gets a short login page for 17
minutes. The page is chunked, as a generated one is. Right: once it has gone, the truck has the revocation within ten minutes.
With --control the page has a length. The truck's clock runs 20 times as fast.
Usage: chunked_login_page_bars_a_budgeted_download.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.mirrors import LINK
from rigs.web import fast_clock, web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

SPEED, PAGE = 20, b"<p>Log in.</p>"
fleet()
publish("rev", b"allow all")
issuer(more="--mirror mirror")
server, sizes = web(), []
device("truck", f"{LINK}?budget=1MB&rate=80kbit", env=fast_clock(SPEED))
need(until(lambda: has("truck", "rev", b"allow all"), 60), "no first delivery")


def portal(request):
    if sum(sizes) < 110_000:
        first, last = request.headers.get("Range", "bytes=0-0")[6:].split("-")
        return sizes.append(int(last) - int(first))
    if CONTROL:
        return request.answer(200, PAGE)
    return request.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n" % (len(PAGE), PAGE))


server.rule = portal
publish("rev", revocation := os.urandom(150_000), "--urgent")
need(until(lambda: sum(sizes) >= 110_000, 90), "the truck asked for too few ranges")
time.sleep(1020 / SPEED)
server.rule = lambda _: False
has_come = until(lambda: has("truck", "rev", revocation), 660 / SPEED)
done(has_come, f"the truck {'has' if has_come else 'lacks'} the revocation. Status: {status('truck')['transports'][0]['problem']}")
