"""A truck takes a delegate's bad routine release, and spends its routine budget. The delegate, which runs 0.2.0, rolls back
with `--urgent`.
Right: the truck fetches the old bundle at once, although the rollback's urgent version is below the bad release.
With --control the delegate publishes the old file with `--urgent`."""

import os
import time

from rigs.bucket import CONTROL, active, device, done, must, need, publish, start, until
from rigs.conflicts import carry, delegate, on_device
from rigs.rollbacks import issuers_run_earlier

GOOD, BAD = os.urandom(60_000), os.urandom(10_000)
issuers_run_earlier()
must("issuer init A --stamp-bits 8"), delegate("D"), must("device init t --trust trust.json"), device("gw", 7000)
good = publish("D", GOOD, "--urgent")["version"]
publish("D", BAD), carry("D", "gw")
start("device run t --trust trust.json --link=udp://127.0.0.1:0?peer=127.0.0.1:7000&budget=1MB")
need(until(lambda: active("t") == BAD, 60), "the truck did not take the bad release")
publish("A", os.urandom(900_000), cls="maps"), carry("A", "gw")
need(until(lambda: on_device("t", "maps").get("progress"), 60), "the truck did not begin on the maps")
time.sleep(6)
publish("D", GOOD, "--urgent") if CONTROL else must(f"issuer rollback D rev {good} --urgent")
carry("D", "gw")
done(until(lambda: active("t") == GOOD, 60), f"the truck is {on_device('t')['state']}")
