"""In a delegated class the issuer denies a driver, lets them in again by mistake, and revokes that with an urgent rollback. A delegate
that has heard none of this then rolls back urgently to an old bundle of its own, which lets the driver in.
Right: the truck keeps the issuer's bundle. With --control the issuer revokes by publishing the file."""

import time

from rigs.bucket import CONTROL, active, done, link, must, need, publish, run, start, stop, until
from rigs.conflicts import carry, delegate, on_device
from rigs.rollbacks import go_back

must("issuer init A --stamp-bits 8"), delegate("D"), must("device init truck --trust trust.json")
good = publish("D", "allow 17", "--urgent")["version"]
last = publish("D", "allow 17, bad")["version"]
daemons = start(f"issuer run A {link(7001, 7002)}"), start(f"issuer run D {link(7002, 7001)}")
need(until(lambda: str(last) in run("issuer status A").stdout, 120), "the issuer did not hear the delegate")
for daemon in daemons:
    stop(daemon)
publish("A", "allow 17, bad"), time.sleep(2)
deny = publish("A", "deny 17")["version"]
publish("A", "allow 17, by mistake")
publish("A", "deny 17", "--urgent") if CONTROL else go_back(f"issuer rollback A rev {deny} --urgent", unheard=True)
carry("A", "truck")
need(active("truck") == b"deny 17", "the truck did not take the revocation")
time.sleep(6)
go_back(f"issuer rollback D rev {good} --urgent"), carry("D", "truck")
done(active("truck") == b"deny 17", f"the truck runs {active('truck')}, and is {on_device('truck').get('state')}")
