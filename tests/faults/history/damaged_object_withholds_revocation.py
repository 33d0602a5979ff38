"""Right: if the bucket no longer has the files of an urgent release, `issuer status` on a machine that has them puts them back.
Where that cannot be done, it fails.
B, a machine with no daemon, publishes a revocation. One bit of its payload changes in the bucket before A's daemon has read it.
The operator runs `issuer status` on B, which has a sound copy, and on A. With --control the object is deleted instead.
Usage: damaged_object_withholds_revocation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import random

from rigs.bucket import CONTROL, Door, active, device, done, init, join, link, need, publish, run, start, stop, until

init()
join("B")
old, new = (random.Random(seed).randbytes(60_000) for seed in (0, 1))
publish("A", old)
daemon = start("issuer run A " + link(7001, 7002))
device("truck", 7002, 7001)
need(until(lambda: active("truck") == old, 30), "the first release did not arrive")
stop(daemon)
before = set(Door.objects)
publish("B", new, "--urgent")
for name in [name for name in Door.objects if name.endswith(".payload") and name not in before]:
    data = bytearray(Door.objects.pop(name))
    data[len(data) // 2] ^= 1
    if not CONTROL:
        Door.objects[name] = bytes(data)
start("issuer run A " + link(7001, 7002))
status = [run(f"issuer status {at}") for at in "BA"]
arrived = until(lambda: active("truck") == new, 130)
done(
    arrived or status[1].returncode != 0,
    f"the revocation arrived: {arrived}; status on B and A exits {[r.returncode for r in status]}, "
    f"with {status[1].stdout.splitlines()[-1:]} and warnings {[r.stderr for r in status]}",
)
