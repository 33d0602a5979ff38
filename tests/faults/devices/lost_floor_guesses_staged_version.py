"""A revocation is to last for a day, so the bundle before it is scheduled to return tomorrow. A truck still runs that earlier
bundle, and has heard the schedule but not fetched the revocation. Its floor is lost, and it then meets the issuer.

It must take the revocation. Instead it takes its old bundle for the scheduled version, says `current` a day before the
date, and never takes the revocation. `--control` keeps the floor.
"""

import os
import time

from rigs.offices import version
from rigs.rollouts import (
    CONTROL,
    come_to,
    done,
    fleet,
    issuer,
    must,
    need,
    not_before,
    publish,
    remove,
    run,
    runs,
    start,
    stop,
    truck,
    until,
)
from rigs.schedules import policy

daemons = [fleet(), truck("t")]
need(come_to("general", "t"), "the general bundle did not arrive")
list(map(stop, daemons))
revocation = publish("iss", "policy", "deny 17".ljust(80) + os.urandom(200_000).hex(), "--urgent")
publish("iss", "policy", "general", f"--allow-shrink --if-version {version(revocation)} " + not_before(time.time() + 86_400))
daemons = [
    start("device run t --trust trust.json --link=udp://127.0.0.1:7501?direction=receive"),
    start("issuer run iss --link=udp://127.0.0.1:0?peer=127.0.0.1:7501&direction=send&rate=16kbit"),
]
need(until(lambda: policy("t").get("rollout"), 60), "the schedule did not arrive")
list(map(stop, daemons))
need(runs("t") == ["general"], "the contact was too long")
if not CONTROL:
    remove("t.floor"), must("device init t --trust trust.json")
truck("t"), time.sleep(3), issuer()
has_it = come_to("deny 17", "t", secs=75)
shown, code = policy("t"), run("device status t --max-age 1h").returncode
done(has_it, f"the truck runs {runs('t')}, and is {shown['state']}; the schedule is {shown['rollout']['state']}; --max-age gives {code}")
