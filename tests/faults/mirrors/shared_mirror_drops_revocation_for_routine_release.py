"""Two issuer machines write one mirror. A is cut off from the bucket, and publishes a revocation `--without-store`, which reaches the
mirror. B then publishes a routine release that leaves it out. A truck that was off meanwhile now reads the mirror.
Right: B refuses, or the truck gets the revocation, as one that had polled a moment earlier did. With --control B publishes nothing.
Usage: shared_mirror_drops_revocation_for_routine_release.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.bucket import CONTROL, active, done, init, join, must, need, publish, run, start, stop, until, write
from rigs.mirrors import LINK
from rigs.web import web


def truck(name):
    return start(f"device run {name} --trust trust.json --link={LINK}?poll=1s&confirm=1m")


door = init("A")
join("B")
publish("A", "allow all")
start("issuer run A --mirror mirror")
start("issuer run B --mirror mirror")
web()
for name in ("early", "late"):
    must(f"device init {name} --trust trust.json")
_, late = truck("early"), truck("late")
need(until(lambda: active("early") == active("late") == b"allow all", 60), "no first delivery")
stop(late)
door.cut()
publish("A", "DENY", "--urgent --without-store")
need(until(lambda: active("early") == b"DENY", 60), "the revocation did not reach the mirror")
if not CONTROL:
    run(f"issuer publish B rev {write('allow all, and more')}")
time.sleep(5)
truck("late")
has_come = until(lambda: active("late") == b"DENY", 30)
alarms = [run(line).returncode for line in ("issuer status B", "device status late --max-age 1h")]
done(has_come, f"the early truck runs {active('early')} and the late one {active('late')}; B's status and its own exit with {alarms}")
