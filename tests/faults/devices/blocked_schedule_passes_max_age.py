"""A bundle is scheduled for everyone, and its date passes. A truck has too little room, and its status says that it cannot
take that version.

`--max-age` must then exit with 2. Instead it passes, and the class is `current`. `--control` gives the truck room.
"""

import os
import time

from rigs.base import read
from rigs.rollouts import CONTROL, done, must, need, not_before, run
from rigs.schedules import policy

must("issuer init iss --stamp-bits 8")
general = os.urandom(1_000_000)
open("general", "wb").write(general), open("scheduled", "wb").write(os.urandom(3_000_000))
must(f"device init t --trust iss/trust.json --storage-cap-mb {256 if CONTROL else 4}")
must("issuer publish iss policy general"), must("issuer export iss parcel"), must("device import t parcel")
date = int(time.time()) + 20
must(f"issuer publish iss policy scheduled {not_before(date)}"), must("issuer export iss parcel"), run("device import t parcel")
need(policy("t").get("rollout"), "the schedule did not arrive before its date")
time.sleep(max(0, date + 15 - time.time()))
run("device import t parcel")
has_it, code, shown = read("t/active/policy") == read("scheduled"), run("device status t --max-age 1h").returncode, policy("t")
done(
    has_it or code == 2,
    f"after the date the rollout is {shown['rollout']['state']}, the class {shown['state']}, and --max-age gives {code}",
)
