"""The issuer publishes a revocation. A delegate that has not heard of it publishes a bad routine release, and rolls that back
with `--urgent`. A truck with the revocation must keep it. Instead it takes the old bundle. `--control` leaves out `--urgent`.
"""

from rigs.bucket import CONTROL, active, done, must, publish
from rigs.conflicts import carry, delegate
from rigs.rollbacks import go_back

must("issuer init A --stamp-bits 8"), delegate("D"), must("device init truck --trust trust.json")
good = publish("D", "good", "--urgent")["version"]
publish("A", "good, deny 17", "--urgent"), carry("A", "truck")
publish("D", "bad")
go_back(f"issuer rollback D rev {good}" + " --urgent" * (not CONTROL)), carry("D", "truck")
done(active("truck") == b"good, deny 17", f"after the rollback, the truck runs {active('truck')}")
