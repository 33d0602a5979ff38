"""A gateway outside a stage runs a revocation, whose cached payload is damaged. It also carries the staged bundle.

`device export` must fail, or its parcel must bring the revocation. Instead it counts the staged bundle as the active one, and
exits with 0. `--control` leaves out the stage.
"""

import glob
import os

from rigs.disks import CONTROL, active, done, fleet, must, publish, run

fleet()
must("device init g --trust trust.json"), must("device init t --trust trust.json")
revocation = os.urandom(100_000)
publish("rev", revocation, "--urgent")
if not CONTROL:
    publish("rev", os.urandom(60_000), "--stage group:pilots")
must("issuer export iss parcel"), must("device import g parcel")
with open(max(glob.glob("g/cache/*.payload"), key=os.path.getsize), "r+b") as payload:
    payload.seek(500), payload.write(bytes(16))
r = run("device export g carried")
run("device import t carried")
has_it = active("t", "rev") == revocation
done(r.returncode != 0 or has_it, f"export exited with {r.returncode}; its parcel brings the active bundle: {has_it}")
