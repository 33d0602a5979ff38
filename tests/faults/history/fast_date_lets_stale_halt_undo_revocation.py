"""A release was once dated an hour fast. Later, with right clocks, B loses the bucket during a rollout, A publishes a
revocation, and the operator halts the rollout on B with `--urgent --without-store`.

The halt must give way to the revocation. Instead it wins once the bucket is back, is signed again, and the truck gives the
revocation up. `--control` leaves out the fast date.
"""

import time

from rigs.bucket import CONTROL, active, done, init, join, must, need, publish, run
from rigs.conflicts import carry
from rigs.rollbacks import go_back

init()
door = join("B")
must("device init t --trust trust.json")
publish("A", "first", "--urgent --without-store", clock=0 if CONTROL else 3600), run("issuer status A"), time.sleep(2)
publish("A", "general"), publish("A", "harmful", "--stage group:pilots"), carry("B", "t")
door.cut(), time.sleep(2)
publish("A", "deny 17", "--urgent"), carry("A", "t"), time.sleep(2)
need(active("t") == b"deny 17", "the truck did not take the revocation")
go_back("issuer rollback B rev --urgent --without-store")
door.heal(), run("issuer status B"), carry("A", "t")
done(active("t") == b"deny 17", f"once the bucket is back, the truck runs {active('t')}")
