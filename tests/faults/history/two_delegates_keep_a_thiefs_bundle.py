"""A class has two delegates. A thief of the issuer's key publishes it urgently, and the issuer revokes the key. One delegate hears of
the new root, but not of the thief's release, and goes back to its own bundle with `rollback VERSION --urgent`.
Right: the truck gives up the thief's bundle, by that command or by the one with `--unheard` that its refusal gives.
With --control the class has one delegate."""

import shutil

from rigs.bucket import CONTROL, active, done, link, must, need, publish, run, start, stop, until
from rigs.conflicts import carry, delegate, on_device
from rigs.rollbacks import go_back

must("issuer init A --stamp-bits 8"), delegate(*"D" if CONTROL else "DE"), must("device init truck --trust trust.json")
good = publish("D", "good", "--urgent")["version"]
shutil.copytree("A", "thief"), publish("thief", "evil", "--urgent"), carry("thief", "truck")
need(active("truck") == b"evil", "the truck did not take the thief's bundle")
need("epoch 3" in run("issuer revoke A").stdout, "the issuer did not revoke")

daemons = start(f"issuer run A {link(7001, 7002)}"), start(f"issuer run D {link(7002, 7001)}")
need(until(lambda: "epoch 3" in run("issuer status D").stdout, 120), "the delegate did not hear of the new root")
for daemon in daemons:
    stop(daemon)
go_back(f"issuer rollback D rev {good} --urgent", unheard=True), carry("D", "truck")
done(active("truck") == b"good", f"the truck runs {active('truck')}, and is {on_device('truck').get('state')}")
