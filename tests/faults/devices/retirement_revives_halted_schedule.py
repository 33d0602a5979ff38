"""A truck has heard, by a heartbeat alone, that a later release follows its scheduled one. The class is then retired, so
the next heartbeat leaves it out.

The truck must go on holding the cancelled bundle back. Instead it says `current`, and activates that bundle on the date.
`--control` leaves out the retirement.
"""

import time

from rigs.rollouts import CONTROL, come_to, done, fleet, holds_scheduled, must, need, not_before, publish, run, runs, start, stop, until
from rigs.schedules import RECEIVE, SEND, Sky, policy, rollout_state

stop(fleet())
must("device init t --trust trust.json")
sky, lines = Sky(), [f"issuer run iss {SEND}", f"device run t --trust trust.json {RECEIVE}"]
office, truck = map(start, lines)
need(come_to("general", "t"), "the general bundle did not arrive")
date = int(time.time()) + 30
publish("iss", "policy", "scheduled", not_before(date))
need(until(lambda: holds_scheduled("t"), 20), "the schedule did not arrive")
sky.loses = b"policy"
must("issuer rollback iss policy --urgent")
stop(office)  # A daemon signs a heartbeat when it starts, which saves waiting a minute.
office = start(lines[0])
need(until(lambda: rollout_state("t") == "superseded", 20) and time.time() < date, "no heartbeat named the halt in time")
heard = policy("t")["newest_version"]
if not CONTROL:
    must("issuer retire iss policy --urgent")
stop(office), start(lines[0])
until(lambda: runs("t") == ["scheduled"], date + 10 - time.time())
after, code = policy("t"), run("device status t --max-age 1h").returncode
done(
    runs("t") != ["scheduled"],
    f"the truck had heard of version {heard}; it runs {runs('t')}, is {after['state']}, and --max-age gives {code}",
)
