"""A truck with a budget of 300 kB a day polls a mirror. For up to two hours it gets a login page of 60 kB, and a revocation is published.
Right: whenever the page ends, the truck has the revocation within ten minutes. So it never pauses for that long.
With --control there is no login page. The truck's clock runs 60 times as fast."""

import time
from pathlib import Path

from rigs.mirrors import LINK
from rigs.web import fast_clock, web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

SPEED = 60
fleet(), publish("rev", b"allow all"), issuer(more="--mirror mirror")
need(until(Path("mirror/head").exists, 60), "no mirror")
server = web()
device("truck", f"{LINK}?budget=300kB", env=fast_clock(SPEED))
need(until(lambda: has("truck", "rev", b"allow all"), 60), "no first delivery")
server.rule = lambda request: not CONTROL and request.answer(200, b"<p>Log in.</p>" * 4_300)
publish("rev", b"DENY", "--urgent")
began = time.time()
while (minutes := (time.time() - began) * SPEED / 60) < 120:
    polls = len(server.asked)
    if not until(lambda: len(server.asked) > polls, 600 / SPEED):
        done(False, f"after {minutes:.0f} minutes and {polls} requests, the truck asked nothing for ten minutes")
server.rule = lambda _: False
has_come = until(lambda: has("truck", "rev", b"DENY"), 600 / SPEED)
done(has_come, f"after {len(server.asked)} requests, the truck {'has' if has_come else 'lacks'} the revocation")
