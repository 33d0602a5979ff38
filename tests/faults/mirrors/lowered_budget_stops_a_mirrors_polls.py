"""A truck with `budget=20MB` fetches 1.5 MB from a mirror. Its operator lowers the budget to 1MB, and a small revocation is published.
Right: the truck, whose reserve is untouched, has it within ten minutes. With --control the budget stays."""

import os

from rigs.mirrors import LINK
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, stop, until

MAPS = os.urandom(1_500_000)
fleet(), publish("rev", b"allow all"), publish("maps", MAPS), issuer(more="--mirror mirror")
server = web()
truck = device("truck", f"{LINK}?budget=20MB&poll=2s")
need(until(lambda: has("truck", "maps", MAPS) and has("truck", "rev", b"allow all"), 90), "no first delivery")
stop(truck)
server.asked.clear()
publish("rev", b"DENY", "--urgent")
device("truck", f"{LINK}?budget={20 if CONTROL else 1}MB&poll=5s")
has_come = until(lambda: has("truck", "rev", b"DENY"), 600)
done(has_come, f"after {len(server.asked)} requests, the truck {'has' if has_come else 'lacks'} the revocation")
