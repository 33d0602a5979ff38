"""A pilot's clock is two days slow. It has a schedule from a parcel that was three days under way, and the date passed yesterday.
It is given a parcel that was written just now.

A fresh parcel ends the wait, so it must activate the bundle. Instead it believes the signed time only as far as its own
clock, and waits another day. `--control` gives the truck a right clock.
"""

import time

from rigs.rollouts import CONTROL, clock, done, must, need, not_before, publish, run, runs
from rigs.schedules import policy

DAY = 86_400
then, own = clock(-3 * DAY), clock(0 if CONTROL else -2 * DAY)
must("issuer init iss --stamp-bits 8", **then)
publish("iss", "policy", "general", **then)
publish("iss", "policy", "scheduled", f"--stage group:pilots {not_before(time.time() - DAY)}", **then)
must("issuer export iss old", **then)
must("device init t --trust iss/trust.json --group pilots", **own), must("device import t old", **own)
need(runs("t") == ["general"], "the general bundle did not arrive")
must("issuer export iss fresh"), run("device import t fresh", **own)
shown = policy("t", **own)["rollout"]
done(runs("t") == ["scheduled"], f"after a fresh parcel the rollout is {shown['state']}, and due in {shown['due_in_s']} s")
