"""A runs a daemon, loses the bucket, and revokes driver 17. B has the bucket, and rolls back urgently, with no --unheard.
Right: B is refused, since A is silent and may have revoked; or the truck keeps 17. With --control A has the bucket."""

import time

from rigs.bucket import CONTROL, active, done, init, join, last, link, must, need, publish, rules, run, start
from rigs.conflicts import carry, on_device

a, b = init(), join("B")
must("device init truck --trust trust.json")
start(f"issuer run A {link(7001, 7009)}&direction=send"), start(f"issuer run B {link(7002)}")
good = publish("B", rules(), "--urgent")["version"]
publish("B", rules("a mistake")), time.sleep(3)
CONTROL or a.cut()
store = "" if CONTROL else "--without-store"
publish("A", rules("a mistake", "deny driver 17"), f"--urgent {store}"), carry("A", "truck", store)
need(b"driver 17" in active("truck"), "17 did not come")
time.sleep(0 if CONTROL else 8)
back = run(f"issuer rollback B rev {good} --urgent")
carry("B", "truck")
done(b"driver 17" in active("truck"), f"rollback exits with {back.returncode} ({last(back)}); the truck is {on_device('truck')['state']}")
