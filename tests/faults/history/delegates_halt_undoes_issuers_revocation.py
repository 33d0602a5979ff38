"""A delegate that carries parcels, as docs/keys.md shows, stages a bundle. The issuer then publishes a revocation of the class,
which ends the rollout. The delegate has not heard of that, and halts with `rollback --urgent`, which names no bundle.

A truck with the revocation must keep it, as it does against a halt without the bucket. Instead it takes the delegate's stale
general bundle. A pilot that has not heard of the revocation must take the halt. `--control` leaves out `--urgent`.
"""

from rigs.bucket import CONTROL, active, done, must, need, publish
from rigs.conflicts import carry, delegate
from rigs.rollbacks import go_back

must("issuer init A --stamp-bits 8"), delegate("D")
must("device init pilot --trust trust.json --group pilots"), must("device init truck --trust trust.json")
publish("D", "general", "--urgent"), publish("D", "staged", "--stage group:pilots")
carry("D", "pilot"), carry("D", "truck")
publish("A", "general, deny 17", "--urgent"), carry("A", "truck")
need((active("pilot"), active("truck")) == (b"staged", b"general, deny 17"), "the trucks did not take their bundles")

go_back("issuer rollback D rev" + " --urgent" * (not CONTROL))
carry("D", "pilot"), carry("D", "truck")
pilot, truck = active("pilot"), active("truck")
done((pilot, truck) == (b"general", b"general, deny 17"), f"after the halt, the pilot runs {pilot} and the truck {truck}")
