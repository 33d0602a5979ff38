"""B loses the bucket during a rollout. A publishes a revocation, which ends that. The operator then halts the rollout on B
with `rollback --urgent --without-store`, which names no bundle.

A truck with the revocation must keep it, also once the bucket is back. A pilot that has not heard of it must take the halt.
`--control` leaves out `--urgent`.
"""

from rigs.bucket import CONTROL, active, done, init, join, must, need, publish, run
from rigs.rollbacks import go_back

init()
door = join("B")
must("device init pilot --trust trust.json --group pilots"), must("device init truck --trust trust.json")
publish("A", "general"), publish("A", "harmful", "--stage group:pilots")
must("issuer export B parcel"), must("device import pilot parcel")
door.cut()
publish("A", "deny 17", "--urgent"), must("issuer export A parcel"), must("device import truck parcel")
need((active("pilot"), active("truck")) == (b"harmful", b"deny 17"), "the trucks did not take their bundles")
go_back("issuer rollback B rev --without-store" + " --urgent" * (not CONTROL))
must("issuer export B parcel --without-store"), run("device import pilot parcel"), run("device import truck parcel")
during = [active("pilot"), active("truck")]
door.heal(), run("issuer status B"), run("issuer export A parcel")
run("device import pilot parcel"), run("device import truck parcel")
after = [active("pilot"), active("truck")]
done(during == [b"general", b"deny 17"] and after == [b"deny 17"] * 2, f"the pilot and the truck run {during}, and then {after}")
