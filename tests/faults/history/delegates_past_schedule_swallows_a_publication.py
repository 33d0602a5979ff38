"""A delegate schedules a bundle for everyone, its daemon runs, and the date passes. No device is of an earlier release.

The delegate must be able to schedule the next bundle, and publishing the former one must bring it back. Instead the schedule
is refused, and the publication exits with 0 and signs nothing, however long after the date. `--control` has no delegate.
"""

import time

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, run, start, until, write
from rigs.conflicts import delegate
from rigs.offices import copy
from rigs.rollouts import not_before

must("issuer init A --stamp-bits 8")
copy("A/trust.json", "trust.json") if CONTROL else delegate("D")
at = "A" if CONTROL else "D"
publish(at, "speed 90", "--urgent")
start(f"issuer run {at} {link(7001)}"), device("t", 7002, 7001)
need(until(lambda: active("t") == b"speed 90", 30), "no delivery")
publish(at, "speed 50", not_before(time.time() + 4))
need(until(lambda: active("t") == b"speed 50", 90), "the schedule did not take effect")
time.sleep(8)
again = run(f"issuer publish {at} rev {write('speed 70')} {not_before(time.time() + 3600)} --dry-run").returncode
back = run(f"issuer publish {at} rev {write('speed 90')}").returncode
is_back = until(lambda: active("t") == b"speed 90", 10)
done(is_back and again == 0, f"the next schedule gave {again}; publishing the former bundle gave {back}, and the truck runs {active('t')}")
