"""A gateway relays a revocation of a class that it does not take. Its disk is full for a moment, and it drops that payload
for a routine update of its own. It then has room again, and is linked to the issuer throughout.

A truck that now calls must get the revocation. Instead the gateway does not ask for it for ten minutes, and reports no
trouble. This allows two minutes. `--control` leaves the disk room.
"""

import os
import time

from rigs.disks import CONTROL, active, device, done, fleet, issuer, must, need, private_mounts, publish, run, shown, stop, tmpfs, until
from rigs.verdicts import fill

private_mounts(), tmpfs("disk", "8m"), fleet()
old = os.urandom(20_000)
revocation = old + os.urandom(40_000)
publish("own", "one"), publish("rev", old)
must("device init disk/gateway --trust trust.json --class own")
must("device init early --trust trust.json"), must("device init late --trust trust.json")
issuer(), device("disk/gateway", "--class", "own"), device("early", port=7402, peer=7401)
late = device("late", port=7403, peer=7401)
need(until(lambda: active("disk/gateway", "own") and active("late", "rev") == old, 90), "no delivery")
stop(late)
publish("rev", revocation, "--urgent")
need(until(lambda: active("early", "rev") == revocation, 90), "the gateway did not relay the revocation")
time.sleep(2)
filler = None if CONTROL else fill("disk")
publish("own", "two")
need(until(lambda: active("disk/gateway", "own") == b"two", 90), "the gateway's own update did not arrive")
if filler:
    os.remove(filler)
began, _ = time.time(), device("late", port=7403, peer=7401)
has_it = until(lambda: active("late", "rev") == revocation, 120)
health = run("device status disk/gateway --max-age 1h").returncode
done(has_it, f"after {time.time() - began:.0f} s the truck is {shown('late', 'rev')['state']}; the gateway's --max-age gives {health}")
