"""On A, `revoke --overrule` waits for the root holder. B of the same bucket runs 0.2.0 and finishes a plain `revoke`, which does
less: a truck keeps a thief's urgent bundle that the issuer has not heard of.

By runbook 4, A's status must then fail until it revokes again. Instead it passes. `--control` runs this program on B.
"""

import glob
import shutil

from rigs import offices
from rigs.bucket import CONTROL, active, done, init, join, must, need, publish, run
from rigs.conflicts import share_keys

init()
shutil.move(*glob.glob("A/keys/root*"), "root.key")
door, program = join("B"), None if CONTROL else offices.earlier("DRIFTCAST_8E85C00")
own = publish("B", "deny 17")
must("device init truck --trust trust.json")
must(f"issuer join thief --trust trust.json --key {glob.glob('A/keys/release*')[0]}")
publish("thief", "allow all", "--urgent"), must("issuer export thief forged"), must("device import truck forged")

waiting = run(f"issuer revoke A --overrule --trust rev={own['version']}")
need("nothing is revoked" in waiting.stderr, "the revocation does not wait for signatures")
need("epoch 2" in offices.run("issuer revoke B --key root.key", program, **door.env).stdout, "B did not revoke")
share_keys("B", "A")
status = run("issuer status A")
must("issuer export A parcel"), run("device import truck parcel")
got = active("truck")
again = run("issuer revoke A --overrule --key root.key")
is_answered = "epoch 3" in again.stdout and "took the place" not in run("issuer status A").stderr
done(
    (status.returncode != 0 or got == b"deny 17") and is_answered,
    f"status exits with {status.returncode} and says {status.stderr!r}; the truck runs {got}; revoking again ends it: {is_answered}",
)
