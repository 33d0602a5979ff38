"""The issuer's daemon is down, as for a reboot, when a schedule's date comes. The truck activates the bundle by itself.

An hourly job then publishes the unchanged general bundle. While the rollout stands, that must do nothing, or fail. Instead it
cancels the schedule and exits with 0, and the truck goes back. `--control` runs the job before the date.
"""

import time

from rigs.rollouts import CONTROL, come_to, done, fleet, holds_scheduled, issuer, need, not_before, publish, run, runs, stop, truck, until

daemon = fleet()
truck("t")
need(come_to("general", "t"), "no delivery")
date = time.time() + 8
publish("iss", "policy", "scheduled", not_before(date))
need(until(lambda: holds_scheduled("t"), 6), "the truck lacks the scheduled bundle")
stop(daemon)
need(time.time() < date - 2, "too slow")
need(CONTROL or come_to("scheduled", "t"), "the truck missed the date")
r = publish("iss", "policy", "general", how=run)
need(come_to("scheduled", "t"), "the truck missed the date")
issuer()
done(not come_to("general", "t", secs=15), f"the job exited with {r.returncode}, and the truck runs {runs('t')}")
