"""A gateway's link to its trucks has `budget=1MB`. A new truck is fetching a 1 MB list, and has spent the budget on it. Then a revocation adds 1 KB to that list.
Ten seconds later a second truck, which lacks only the revocation, comes into reach on a loss-free wire.
Right: it has the revocation within ten minutes. With --control the new truck has left before the revocation.
Usage: newcomer_spends_share_of_its_class.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, status, until

WAIT, LINK = int(os.environ.get("WAIT", 600)), "udp://127.0.0.1:0?peer=127.0.0.1:7402"
large = os.urandom(1_000_000)
revoked = large + os.urandom(1_000)
fleet()
publish("bans", large, "--urgent")
run("device init truck --trust trust.json")
run("issuer export iss parcel")
run("device import truck parcel")
issuer("udp://127.0.0.1:7000")
device("gw", "udp://127.0.0.1:0?peer=127.0.0.1:7000", "udp://127.0.0.1:7402?budget=1MB")
need(until(lambda: has("gw", "bans", large), 20), "the gateway is behind")
newcomer = device("newcomer", LINK)
need(until(lambda: "budget" in (status("gw")["transports"][1]["problem"] or ""), 20), "the budget holds nothing back")
time.sleep(5)
if CONTROL:
    newcomer.terminate()
    time.sleep(30)
publish("bans", revoked, "--urgent")
need(until(lambda: has("gw", "bans", revoked), 20), "the gateway lacks the revocation")
time.sleep(10)
device("truck", LINK)
ok = until(lambda: has("truck", "bans", revoked), WAIT)
done(ok, f"the truck {'has' if ok else 'lacks'} the revocation; the gateway says {status('gw')['transports'][1]['problem']!r}")
