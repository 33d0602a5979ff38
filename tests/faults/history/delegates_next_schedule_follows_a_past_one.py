"""A delegate's schedule takes effect, and it schedules the next bundle without `promote`. It then halts that.

A truck that ran the first bundle, and a new one, must run it throughout. `--control` promotes it first.
"""

import time

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, run, start, until, write
from rigs.conflicts import delegate
from rigs.rollouts import not_before

must("issuer init A --stamp-bits 8"), delegate("D"), publish("D", "speed 90", "--urgent")
start(f"issuer run D {link(7001)}"), device("t", 7002, 7001)
need(until(lambda: active("t") == b"speed 90", 30), "no delivery")
publish("D", "speed 50", not_before(time.time() + 4))
need(until(lambda: active("t") == b"speed 50", 90), "the schedule did not take effect")
if CONTROL:
    must("issuer promote D rev")
if run(f"issuer publish D rev {write('speed 70')} {not_before(time.time() + 3600)}").returncode:
    done(False, "the next schedule is refused")
device("new", 7003, 7001)
has_it = until(lambda: active("new") == active("t") == b"speed 50", 30)
must("issuer rollback D rev")
has_left = until(lambda: {active("t"), active("new")} != {b"speed 50"}, 5)
done(has_it and not has_left, f"the trucks run {active('t')} and {active('new')}")
