"""A truck has heard, by a heartbeat alone, that a later release follows its scheduled one. It is killed and restarted.

It must go on holding the cancelled bundle back. Instead it says `current`, and activates that bundle on the date.
`--control` stops the truck with SIGTERM.
"""

import time

from rigs.rollouts import CONTROL, come_to, done, fleet, holds_scheduled, must, need, not_before, publish, runs, start, stop, until
from rigs.schedules import RECEIVE, SEND, Sky, policy, rollout_state

stop(fleet())
must("device init t --trust trust.json")
sky, lines = Sky(), [f"issuer run iss {SEND}", f"device run t --trust trust.json {RECEIVE}"]
office, truck = map(start, lines)
need(come_to("general", "t"), "the general bundle did not arrive")
date = int(time.time()) + 40
publish("iss", "policy", "scheduled", not_before(date))
need(until(lambda: holds_scheduled("t"), 20), "the schedule did not arrive")
time.sleep(3)
sky.loses = b"policy"
must("issuer rollback iss policy --urgent")
stop(office), start(lines[0])  # A daemon signs a heartbeat when it starts, which saves waiting a minute.
need(until(lambda: rollout_state("t") == "superseded", 20), "no heartbeat named the halt")
sky.loses, heard = b"", policy("t")["newest_version"]
time.sleep(10)
stop(truck) if CONTROL else (truck.kill(), truck.wait())
start(lines[1])
need(time.time() < date, "the date came too soon")
until(lambda: runs("t") == ["scheduled"], date + 10 - time.time())
after = policy("t")
done(
    runs("t") == ["general"],
    f"the truck had heard of version {heard}; it runs {runs('t')}, as version {after['version']}, and is {after['state']}",
)
