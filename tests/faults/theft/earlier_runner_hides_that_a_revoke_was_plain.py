"""On A, `revoke --overrule` waits for the root holder. B of the same bucket finishes a plain `revoke`, so a truck keeps a thief's
urgent bundle. Before A next looks, a runner of 0.2.0 publishes another class.

By runbook 4, A's status must fail until it revokes again. Instead it passes. `--control` runs this program on the runner.
"""

import glob
import shutil

from rigs import offices
from rigs.bucket import CONTROL, Door, active, done, init, join, must, need, publish, run
from rigs.conflicts import share_keys

init()
shutil.move(*glob.glob("A/keys/root*"), "root.key"), join("B")
own = publish("B", "deny 17")
must("device init truck --trust trust.json")
must(f"issuer join thief --trust trust.json --key {glob.glob('A/keys/release*')[0]}")
publish("thief", "allow all", "--urgent"), must("issuer export thief forged"), must("device import truck forged")

waiting = run(f"issuer revoke A --overrule --trust rev={own['version']}")
need("nothing is revoked" in waiting.stderr, "the revocation does not wait for signatures")
need("epoch 2" in run("issuer revoke B --key root.key").stdout, "B did not revoke")
share_keys("B", "A")
door, program = Door("runner"), None if CONTROL else offices.earlier("DRIFTCAST_8E85C00")
offices.must(f"issuer join runner --state s3://fleet/i --trust B/trust.json --key {offices.key('B', 'release')}", program, **door.env)
offices.publish("runner", "maps", "road 1", program=program, **door.env)
status = run("issuer status A")
must("issuer export A parcel"), run("device import truck parcel")
got = active("truck")
done(status.returncode != 0 or got == b"deny 17", f"status exits with {status.returncode} and says {status.stderr!r}; the truck runs {got}")
