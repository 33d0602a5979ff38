"""A gateway takes only `maps`, and relays the rest. Its disk is full. A revocation is carried to it, as in runbook 9.

The import must fail, or the gateway must pass the revocation on. Instead it says "only relayed" and exits with 0, and has
saved none of it. `--control` leaves the disk room.
"""

import os

from rigs.disks import CONTROL, active, device, done, fleet, must, private_mounts, publish, run, tmpfs, until
from rigs.verdicts import fill

private_mounts(), tmpfs("disk", "4m"), fleet()
must("device init disk/g --trust trust.json --class maps"), must("device init t --trust trust.json")
publish("maps", "roads"), publish("rev", "deny 1")
must("issuer export iss parcel"), must("device import disk/g parcel")
publish("rev", "deny 1 17", "--urgent"), must("issuer export iss parcel")
filler = None if CONTROL else fill("disk")
r = run("device import disk/g parcel")
if filler:
    os.remove(filler)
device("disk/g", "--class=maps", port=7400, peer=None), device("t")
is_right = r.returncode != 0 or until(lambda: active("t", "rev") == b"deny 1 17", 15)
done(is_right, f"the import exited with {r.returncode}, and the gateway's truck has {active('t', 'rev')}")
