"""A thief of the issuer's key publishes a delegated class urgently, and the issuer revokes the key. The delegate hears of the new
root, but not of the thief's release, and goes back to its own bundle with `rollback VERSION --urgent`.

The truck must give up the thief's bundle, by that command or by the one with `--unheard` that its refusal gives.
`--control` publishes the file with `--urgent`.
"""

import shutil

from rigs.bucket import CONTROL, active, done, link, must, need, publish, run, start, stop, until
from rigs.conflicts import carry, delegate
from rigs.rollbacks import go_back

must("issuer init A --stamp-bits 8"), delegate("D"), must("device init truck --trust trust.json")
good = publish("D", "good", "--urgent")["version"]
shutil.copytree("A", "thief"), publish("thief", "evil", "--urgent"), carry("thief", "truck")
need(active("truck") == b"evil", "the truck did not take the thief's bundle")
need("epoch 3" in run("issuer revoke A").stdout, "the issuer did not revoke")

daemons = start(f"issuer run A {link(7001, 7002)}"), start(f"issuer run D {link(7002, 7001)}")
need(until(lambda: "epoch 3" in run("issuer status D").stdout, 120), "the delegate did not hear of the new root")
for daemon in daemons:
    stop(daemon)
if CONTROL:
    publish("D", "good", "--urgent")
else:
    go_back(f"issuer rollback D rev {good} --urgent", unheard=True)
carry("D", "truck")
done(active("truck") == b"good", f"the truck runs {active('truck')}")
