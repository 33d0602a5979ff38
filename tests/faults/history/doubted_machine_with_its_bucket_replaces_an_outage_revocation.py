"""A has lost its spare, and keeps the bucket. B loses the bucket and revokes driver 17 with --without-store, which A overhears.
A then revokes driver 18 in its own copy.
Right: A is refused, or the truck fails `--max-age` and `issuer status` reports a conflict, both before the bucket is back and after. With --control A is unhurt."""

import shutil
import time

from rigs.bucket import CONTROL, active, device, done, init, join, last, link, must, need, publish, rules, run, start, until, write

a, b = init(), join("B")
publish("A", rules(), "--urgent"), must("issuer status B")
if not CONTROL:
    shutil.rmtree("A.floor")
device("truck", 7000)
for port, name in enumerate("AB", 7001):
    start(f"issuer run {name} {link(port, 7000)}")
time.sleep(4), b.cut(), time.sleep(1)
publish("B", rules("deny driver 17"), "--urgent --without-store")
need(until(lambda: b"driver 17" in (active("truck") or b""), 30), "17 did not spread"), time.sleep(3)
second = run(f"issuer publish A rev {write(rules('deny driver 18'))} --urgent")
is_told = lambda: "may undo the urgent version" in run("device status truck --json").stdout
is_told_early = until(is_told, 30) and "conflict in rev" in run("issuer status A").stderr
a.heal(), b.heal(), time.sleep(15)
statuses = [run(f"issuer status {name}") for name in "AB"]
conflicts = ["conflict in rev" in it.stderr for it in statuses]
faults = run("device status truck --max-age 1h").returncode
has = b"driver 17" in active("truck")
done(has or (is_told_early and any(conflicts) and faults), f"truck has 17: {has}; told early: {is_told_early}; publish {second.returncode}; statuses {[it.returncode for it in statuses]}; conflicts {conflicts}; --max-age {faults}; {last(second)}")
