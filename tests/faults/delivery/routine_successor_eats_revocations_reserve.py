"""A truck with `budget=1MB` has spent its general bucket, and is off. A revocation adds a line to a list, and a routine release then adds 200 KB
to the same list. The gateway has had both. The truck comes back on a loss-free wire, with a full reserve of 70 KB.
Right: it takes the revocation, which is a few bytes. With --control there is no routine release. WAIT is the contact in seconds.
Usage: routine_successor_eats_revocations_reserve.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, stop, until

WAIT, LINK = int(os.environ.get("WAIT", 600)), "udp://127.0.0.1:0?peer=127.0.0.1:7402&budget=1MB"
first = os.urandom(20_000)
revoked = first + b"DENY 17"
later = revoked + os.urandom(200_000)
fleet()
publish("rev", first)
issuer("udp://127.0.0.1:7000")
device("gw", "udp://127.0.0.1:0?peer=127.0.0.1:7000", "udp://127.0.0.1:7402")
truck = device("truck", LINK)
need(until(lambda: has("truck", "rev", first), 20), "the truck has no list")
publish("maps", os.urandom(400_000))
need(until(lambda: "budget" in (status("truck")["transports"][0]["problem"] or ""), 20), "the budget holds nothing back")
stop(truck)
for data, flags in [(revoked, "--urgent"), (later, "")][: 1 if CONTROL else 2]:
    publish("rev", data, flags)
    need(until(lambda: has("gw", "rev", data), 20), "the gateway is behind")
device("truck", LINK)
began = time.time()
ok = until(lambda: has("truck", "rev", revoked) or has("truck", "rev", later), WAIT)
seen = status("truck")
done(
    ok,
    f"after {time.time() - began:.0f} s the truck {'has' if ok else 'lacks'} the revocation; progress {seen['classes']['rev']['progress']}; "
    f"its link says {seen['transports'][0]['problem']!r}",
)
