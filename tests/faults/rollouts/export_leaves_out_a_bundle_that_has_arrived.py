"""A gateway outside a stage has lost the staged bundle, and fetches it again while its disk is full. A pilot gets it from that
gateway. The disk then has room again, and `device export` runs at once.

The parcel must have the staged bundle. Instead the export exits with 0 without it, since the gateway has not yet tried
the disk again. `--control` leaves the disk room.
"""

import glob
import os

from rigs.disks import CONTROL, active, device, done, fleet, issuer, must, need, private_mounts, publish, run, stop, tmpfs, until, up
from rigs.verdicts import fill

private_mounts(), tmpfs("disk", "8m"), fleet()
staged = os.urandom(50_000)
publish("policy", "general"), publish("policy", staged, "--stage group:pilots")
must("device init disk/gateway --trust trust.json")
for name in ["pilot", "offline"]:
    must(f"device init {name} --trust trust.json --group pilots")
gateway = device("disk/gateway")
up("disk/gateway")
# A device saves its draw before it fetches anything of a rollout.
must("issuer export iss whole"), must("device import disk/gateway whole")
stop(gateway)
for name in glob.glob("disk/gateway/cache/*.payload"):
    if os.path.getsize(name) > len(staged):
        os.remove(name)
device("disk/gateway"), up("disk/gateway")
filler = None if CONTROL else fill("disk")
issuer(), device("pilot", "--group", "pilots", port=7402, peer=7401)
need(until(lambda: active("pilot", "policy") == staged, 90), "the gateway did not relay the staged bundle")
if filler:
    os.remove(filler)
code = run("device export disk/gateway parcel").returncode
run("device import offline parcel")
has_it = active("offline", "policy") == staged
done(has_it, f"export gave {code}; a pilot has the staged bundle by parcel: {has_it}")
