"""During a rollout, B loses the bucket and publishes a revocation without it. A widens the rollout, loses the bucket too, and
halts it with `--urgent --without-store`.

Neither that command nor the routine one that its refusal gives may undo the revocation. Instead a truck outside the stage gives the
revocation up. A rotation does the same as the widening. `--control` leaves out the widening.
"""

import time

from rigs.bucket import CONTROL, active, done, init, join, must, need, publish, run
from rigs.conflicts import carry
from rigs.rollbacks import go_back

a, b = init(), join("B")
must("device init t --trust trust.json")
publish("A", "general"), publish("A", "harmful", "--stage group:pilots"), carry("B", "t")
b.cut(), time.sleep(2)
publish("B", "deny 17", "--urgent --without-store"), carry("B", "t", "--without-store"), time.sleep(2)
need(active("t") == b"deny 17", "the truck did not take the revocation")
if not CONTROL:
    must("issuer promote A rev --stage group:depot")
a.cut(), go_back("issuer rollback A rev --urgent --without-store"), carry("A", "t", "--without-store")
during = active("t")
a.heal(), b.heal(), run("issuer status B"), run("issuer status A"), carry("A", "t")
done(during == active("t") == b"deny 17", f"the truck runs {during}, and {active('t')} once the bucket is back")
