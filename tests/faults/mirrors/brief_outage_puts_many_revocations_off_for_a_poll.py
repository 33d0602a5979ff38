"""A truck polls a mirror every 15 minutes. It starts, and finds a revocation in each of 16 classes, but the server answers 503
for their files for five seconds. Right: the truck has them within ten minutes, since it resumes by itself.
With --control only one class has a revocation. The truck's clock runs 10 times as fast.
Usage: brief_outage_puts_many_revocations_off_for_a_poll.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.mirrors import LINK
from rigs.web import fast_clock, web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, stop, until

SPEED = 10
classes = [f"list{n}" for n in range(16)]
revoked = classes[:1] if CONTROL else classes
fleet()
for name in classes:
    publish(name, f"{name}: allow all".encode())
issuer(more="--mirror mirror")
server, asked_at = web(), []
truck, witness = device("truck", f"{LINK}?poll=1s"), device("witness", f"{LINK}?poll=1s")
need(until(lambda: all(has("truck", it, f"{it}: allow all".encode()) for it in classes), 60), "no first delivery")
stop(truck)


def count(device_name):
    return sum(has(device_name, it, f"{it}: DENY".encode()) for it in revoked)


def fail_briefly(request):
    if "payloads/" in request.path or "statements/" in request.path:
        asked_at.append(time.time())
        return asked_at[-1] - asked_at[0] < 5 / SPEED and request.answer(503)
    return False


for name in revoked:
    publish(name, f"{name}: DENY".encode(), "--urgent")
need(until(lambda: count("witness") == len(revoked), 60), "the mirror lacks a revocation")
stop(witness)
server.rule, began = fail_briefly, time.time()
device("truck", f"{LINK}?poll=15m", env=fast_clock(SPEED))
has_all = until(lambda: count("truck") == len(revoked), 610 / SPEED)
done(has_all, f"after {(time.time() - began) * SPEED:.0f} s and {len(asked_at)} requests, it has {count('truck')} of {len(revoked)} revocations")
