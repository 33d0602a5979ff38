"""B loses the bucket. A then makes the class `drivers` secret. B, which has the master key, revokes in that class by runbook 9.
Right: no keyless device can read it. With --control B has seen the class become secret."""

import shutil

from rigs.bucket import CONTROL, active, done, init, join, must, publish, run, write

init()
door = join("B")
must("issuer device-key A 1 truck.key"), shutil.copy("A/keys/master.key", "B/keys/"), must("issuer status B")
publish("A", "alice", "--secret", cls="drivers")
if CONTROL:
    must("issuer status B")
door.cut()
published = run(f"issuer publish B drivers {write('bob')} --urgent --without-store")
run("issuer export B parcel --without-store"), must("device init spy --trust trust.json"), run("device import spy parcel")
done(active("spy", "drivers") is None, f"publish exits with {published.returncode}, and a device without a key reads {active('spy', 'drivers')}")
