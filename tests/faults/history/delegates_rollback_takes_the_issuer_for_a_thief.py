"""The issuer revokes a driver in a delegated class, and later revokes its own keys. The delegate hears of the new root
through a device that lacks the class's release, and rolls back its own bad bundle with `--urgent`.
Right: a truck that has the issuer's revocation keeps it. With --control the issuer only rotates its keys."""

import time

from rigs.bucket import CONTROL, active, done, link, must, need, publish, run, start, stop, until
from rigs.conflicts import carry, delegate, on_device
from rigs.rollbacks import go_back

must("issuer init A --stamp-bits 8"), delegate("D"), must("device init truck --trust trust.json")
good = publish("D", "allow 17", "--urgent")["version"]
publish("D", "allow 17, bad"), carry("D", "truck"), time.sleep(2)
publish("A", "deny 17", "--urgent"), carry("A", "truck")
need("epoch 3" in run(f"issuer {'rotate' if CONTROL else 'revoke'} A").stdout, "the issuer made no root")
carry("A", "truck")
need(active("truck") == b"deny 17", "the truck did not take the revocation")

must("device init new --trust A/trust.json")
daemons = start(f"device run new --trust A/trust.json {link(7001, 7002)}"), start(f"issuer run D {link(7002, 7001)}")
need(until(lambda: "epoch 3" in run("issuer status D").stdout, 120), "the delegate did not hear of the new root")
for daemon in daemons:
    stop(daemon)
time.sleep(2)
go_back(f"issuer rollback D rev {good} --urgent"), carry("D", "truck")
done(active("truck") == b"deny 17", f"the truck runs {active('truck')}, and is {on_device('truck').get('state')}")
