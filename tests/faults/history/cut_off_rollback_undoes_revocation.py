"""A bad routine release goes out, and B loses the bucket. A publishes a revocation. On B, the operator undoes the bad release with
`rollback GOOD --urgent --without-store`. With the bucket that is refused until `--undo` names the revocation.

No rollback undoes a revocation that the operator did not choose to undo, so it must be refused or give way, as a halt does.
Instead the truck loses the revocation. `--control` leaves B its bucket.
"""

from rigs.bucket import CONTROL, active, done, init, join, must, need, publish, run
from rigs.conflicts import carry

init()
door = join("B")
must("device init truck --trust trust.json")
good = publish("B", "good")["version"]
publish("B", "bad")
flags = "" if CONTROL else "--without-store"
if not CONTROL:
    door.cut()
publish("A", "bad, deny 17", "--urgent"), carry("A", "truck")
need(active("truck") == b"bad, deny 17", "the truck did not take the revocation")

rollback = run(f"issuer rollback B rev {good} --urgent {flags}")
carry("B", "truck", flags)
done(b"deny 17" in active("truck"), f"the rollback exits with {rollback.returncode}, and the truck runs {active('truck')}")
