"""A truck holds a scheduled bundle. Its disk is full while it hears of a rotation. Out of reach, it restarts and then gets room.

A rotation keeps a rollout, so it must activate the bundle on the date, or show that it is behind. Instead it has deleted the
bundle and forgotten the schedule, and calls the old bundle `current`. `--control` leaves the disk room.
"""

import os
import time

from rigs.disks import (
    CONTROL,
    active,
    device,
    done,
    fleet,
    issuer,
    must,
    need,
    private_mounts,
    publish,
    shown,
    status,
    stop,
    tmpfs,
    until,
    up,
)
from rigs.rollouts import holds_scheduled, not_before
from rigs.verdicts import fill

private_mounts(), tmpfs("disk", "8m"), fleet()
publish("policy", "general"), publish("maps", "roads")
must("device init disk/t --trust trust.json")
sender, truck = issuer(), device("disk/t")
need(until(lambda: active("disk/t", "policy") and active("disk/t", "maps"), 60), "no delivery")
date = time.time() + 25
publish("policy", "scheduled", not_before(date))
need(until(lambda: holds_scheduled("disk/t"), 10), "the truck lacks the scheduled bundle")
time.sleep(3)
filler = None if CONTROL else fill("disk")
must("issuer rotate iss")
need(until(lambda: status("disk/t").get("epoch") == 2, 10), "the truck did not hear of the rotation")
time.sleep(6)
stop(sender), stop(truck), device("disk/t"), up("disk/t")
need(time.time() < date, "too slow")
if filler:
    os.remove(filler)
has_it = until(lambda: active("disk/t", "policy") == b"scheduled", date + 8 - time.time())
policy = shown("disk/t", "policy")
done(has_it or policy["state"] != "current", f"after the date it runs {active('disk/t', 'policy')}, as {policy['state']}")
