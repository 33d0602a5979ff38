"""During a rollout, B publishes a revocation without the bucket. A rotates its keys, loses the bucket too, and halts urgently.

A truck must keep the revocation, and a pilot that lacks it must take the halt. `--control` leaves out the rotation.
"""

import time

from rigs.bucket import CONTROL, active, done, init, join, must, need, publish, run
from rigs.conflicts import carry
from rigs.rollbacks import go_back

a, b = init(), join("B")
must("device init t --trust trust.json"), must("device init pilot --trust trust.json --group pilots")
publish("A", "general"), publish("A", "harmful", "--stage group:pilots"), carry("B", "t")
b.cut(), time.sleep(2)
publish("B", "deny 17", "--urgent --without-store"), carry("B", "t", "--without-store"), time.sleep(2)
if not CONTROL:
    must("issuer rotate A")
carry("A", "pilot")
need((active("t"), active("pilot")) == (b"deny 17", b"harmful"), "the trucks did not take their bundles")
a.cut(), go_back("issuer rollback A rev --urgent --without-store")
carry("A", "t", "--without-store"), carry("A", "pilot", "--without-store")
during = [active("t"), active("pilot")]
a.heal(), b.heal(), run("issuer status B"), run("issuer status A"), carry("A", "t")
done(
    during == [b"deny 17", b"general"] and active("t") == b"deny 17",
    f"the truck and the pilot run {during}, and the truck then {active('t')}",
)
