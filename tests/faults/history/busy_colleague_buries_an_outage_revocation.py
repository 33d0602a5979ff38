"""A loses the bucket and revokes driver 17, which a truck takes by parcel. Meanwhile a service on B revokes two other drivers, each on top of the
last, and the truck takes the newest. Then the bucket is back, and A follows runbook 9.
Right: the truck still denies 17 or shows a fault, and `issuer status` reports the conflict. With --control B revokes one."""

import json

from rigs.bucket import CONTROL, active, done, init, join, must, need, publish, rules, run
from rigs.conflicts import carry

COUNT = 1 if CONTROL else 2
a, b = init(), join("B")
must("device init truck --trust trust.json"), publish("A", rules(), "--urgent"), must("issuer status B")
a.cut(), publish("A", rules("deny driver 17"), "--urgent --without-store"), carry("A", "truck", "--without-store")
need(b"driver 17" in active("truck"), "17 did not come")
for n in range(COUNT):
    publish("B", rules(*(f"deny driver {100 + i}" for i in range(n + 1))), "--urgent")
carry("B", "truck")
is_told = b"driver 17" in active("truck") or bool(json.loads(run("device status truck --json").stdout)["faults"])
a.heal()
statuses = [run(f"issuer status {m}").returncode for m in "AB"]
done(is_told and all(statuses), f"after {COUNT}, the truck denies 17 or has a fault: {is_told}; issuer status exits with {statuses}")
