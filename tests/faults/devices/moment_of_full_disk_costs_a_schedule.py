"""A truck holds a scheduled bundle. Its disk is full for a moment, and it drops that bundle for another class's revocation.

It then has room, and 20 s beside the issuer, before it drives off. It must fetch the bundle again, and activate it on the
date. Instead it does not ask for it for ten minutes, and reports no trouble. `--control` leaves the disk room.
"""

import os
import time

from rigs.disks import CONTROL, active, device, done, fleet, issuer, must, need, private_mounts, publish, shown, stop, tmpfs, until
from rigs.rollouts import holds_scheduled, not_before
from rigs.verdicts import fill

private_mounts(), tmpfs("disk", "8m"), fleet()
scheduled = os.urandom(50_000)
publish("policy", "general"), publish("rev", "deny 1")
must("device init disk/t --trust trust.json")
sender, _ = issuer(), device("disk/t")
need(until(lambda: active("disk/t", "policy") and active("disk/t", "rev"), 60), "no delivery")
date = time.time() + 40
publish("policy", scheduled, not_before(date))
need(until(lambda: holds_scheduled("disk/t"), 10), "the truck lacks the scheduled bundle")
time.sleep(2)
filler = None if CONTROL else fill("disk")
publish("rev", "deny 1 17", "--urgent")
need(until(lambda: active("disk/t", "rev") == b"deny 1 17", 10), "the revocation did not arrive")
if filler:
    os.remove(filler)
time.sleep(20)
stop(sender)
need(time.time() < date, "too slow")
progress = shown("disk/t", "policy")["rollout"]["progress"]
has_it = until(lambda: active("disk/t", "policy") == scheduled, date + 8 - time.time())
done(has_it, f"it left with {progress}; the bundle is active after the date: {has_it}")
