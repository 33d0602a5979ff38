"""A promotion beats a concurrent halt, once their conflict has a third side.

A bundle is staged and then published for everyone with `--urgent`, and a second is staged. B halts that without the
bucket, and A then promotes it. The bucket is restored to the time of the first stage, and a runner publishes there.
The halt must win over the promotion, whatever becomes of the runner's release. `--control` leaves that release out.
"""

from rigs.bucket import CONTROL, Door, active, done, init, join, must, need, publish, run
from rigs.conflicts import carry, report

init(), join("B"), join("R", ["release"])
must("device init T --trust trust.json")
publish("A", "first\n")
publish("A", "good\n", "--stage 10%")
backup = dict(Door.objects)
publish("A", "good\n", "--urgent")
publish("A", "halted\n", "--stage 10%")
must("issuer status B")
must("issuer rollback B rev --without-store")
must("issuer promote A rev")
Door.objects.clear(), Door.objects.update(backup)
if not CONTROL:
    publish("R", "the runner's\n")
run("issuer status A"), run("issuer status B")
need(report("A").get("conflict"), "there is no conflict")
carry("A", "T")
done(active("T") != b"halted\n", f"the issuer gives a truck {active('T')}")
