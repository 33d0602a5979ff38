"""A truck on a path of 4 kbit/s reads a mirror from a server that ignores ranges. A routine bundle of 8 MB is published, and then a
revocation of a few bytes. Right: the revocation goes first, and is active within a minute, whatever becomes of the bundle.
With --control the server obeys ranges.
Usage: ignored_range_delays_revocation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.web import SlowPath, web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

fleet()
publish("rev", b"allow all")
issuer(more="--mirror mirror")
server = web()
server.has_ranges = CONTROL
SlowPath(9080, 8080).bytes_per_s = 500
device("truck", "http://127.0.0.1:9080/mirror?poll=5s")
need(until(lambda: has("truck", "rev", b"allow all"), 60), "no first delivery")
server.asked.clear()
publish("maps", os.urandom(8_000_000))
need(until(lambda: any("payloads/" in path for path in server.asked), 60), "the truck did not ask for the bundle")
time.sleep(5)
publish("rev", b"DENY", "--urgent")
began = time.time()
has_come = until(lambda: has("truck", "rev", b"DENY"), int(os.environ.get("WAIT", 60)))
done(has_come, f"the truck {'has' if has_come else 'lacks'} the revocation after {time.time() - began:.0f} s")
