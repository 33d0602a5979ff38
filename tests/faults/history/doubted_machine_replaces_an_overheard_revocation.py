"""A has lost its spare, and then loses the bucket. B revokes driver 17, which A's daemon overhears,
and A revokes driver 18 in its own copy, with --without-store.
Right: A is refused, or `issuer status` reports a conflict once the bucket is back. With --control A keeps its spare."""

import shutil
import time

from rigs.bucket import CONTROL, active, device, done, init, join, last, link, must, need, publish, rules, run, start, until, write

a, _ = init(), join("B")
publish("A", rules(), "--urgent"), must("issuer status B")
if not CONTROL:
    shutil.rmtree("A.floor")
device("truck", 7000)
for port, name in enumerate("AB", 7001):
    start(f"issuer run {name} {link(port, 7000)}")
time.sleep(4), a.cut(), time.sleep(1)
publish("B", rules("deny driver 17"), "--urgent")
need(until(lambda: b"driver 17" in (active("truck") or b""), 30), "17 did not spread"), time.sleep(3)
second = run(f"issuer publish A rev {write(rules('deny driver 18'))} --urgent --without-store")
a.heal(), time.sleep(10)
conflicts = ["conflict in rev" in run(f"issuer status {name}").stderr for name in "AB"]
faults = run("device status truck --max-age 1h").returncode
done(b"driver 17" in active("truck") or any(conflicts), f"publish exits with {second.returncode}; conflicts: {conflicts}; --max-age: {faults}; {last(second)}")
