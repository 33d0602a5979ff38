"""A parcel brings a scheduled bundle to a truck with no link, whose disk has no room for it.

An import that lacks room must fail. Instead it only warns and exits with 0, and the truck will miss the date. `--control`
stages the bundle for the truck's group, with no date.
"""

import os
import time

from rigs.disks import CONTROL, done, fleet, must, private_mounts, publish, run, shown, tmpfs
from rigs.rollouts import not_before
from rigs.verdicts import fill

private_mounts(), tmpfs("disk", "2m"), fleet()
must("device init disk/t --trust trust.json --group pilots")
publish("policy", "general"), must("issuer export iss parcel"), must("device import disk/t parcel")
filler = fill("disk")
os.truncate(filler, os.path.getsize(filler) - 100_000)
publish("policy", os.urandom(300_000), "--stage group:pilots" if CONTROL else not_before(time.time() + 3600))
must("issuer export iss parcel")
r = run("device import disk/t parcel")
done(r.returncode != 0, f"the import exited with {r.returncode}, and the truck has {shown('disk/t', 'policy')['rollout']['progress']}")
