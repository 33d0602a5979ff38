"""A truck with a budget of 300 kB a day polls a mirror. For two minutes it gets a login page of 60 kB, and a revocation is published.
Right: it has the revocation within ten minutes of the page's end. With --control there is no login page.
Usage: login_page_silences_a_small_budget.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time
from pathlib import Path

from rigs.mirrors import FAST_CLOCK, LINK, SPEED, serve
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

fleet()
publish("rev", b"allow all")
issuer(more="--mirror mirror")
need(until(Path("mirror/head").exists, 20), "no mirror")
server = serve()
device("truck", f"{LINK}?budget=300kB", env=FAST_CLOCK)
need(until(lambda: has("truck", "rev", b"allow all"), 20), "no first delivery")
Path("login").write_text("<p>Log in.</p>" * 4_300)
server.only_file = None if CONTROL else "login"
head = Path("mirror/head").read_bytes()
publish("rev", b"DENY", "--urgent")
need(until(lambda: Path("mirror/head").read_bytes() != head, 20), "the mirror lacks the revocation")
time.sleep(120 / SPEED)
server.only_file = None
has_come = until(lambda: has("truck", "rev", b"DENY"), 600 / SPEED)
done(has_come, f"ten minutes after the login page, the truck {'has' if has_come else 'lacks'} the revocation")
