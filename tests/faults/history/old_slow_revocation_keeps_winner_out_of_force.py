"""Right: a conflict's winner is signed again above the loser, however many releases that side has.
A revokes, and the bucket is restored to before that. A runner revokes with a clock ten minutes slow, and then publishes 19 routine releases
with a right one. With --control it publishes two.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.bucket import CONTROL, Door, active, done, init, join, must, publish, rules, run

init(), join("R", ["release"])
publish("A", rules())
backup = dict(Door.objects)
publish("A", rules("winner"), "--urgent")
Door.objects.clear(), Door.objects.update(backup)
must("device init truck --trust trust.json")
time.sleep(3)  # The runner's version then passes the winner's, by the bucket's clock.
publish("R", rules("slow"), "--urgent", clock=-600)
for n in range(2 if CONTROL else 19):
    publish("R", rules("slow", n))
must("issuer export R parcel"), must("device import truck parcel")
status = run("issuer status A")
must("issuer export A parcel"), run("device import truck parcel")
done(active("truck") == rules("winner"), f"the truck has {active('truck').splitlines()[-1]}, and status exits {status.returncode}")
