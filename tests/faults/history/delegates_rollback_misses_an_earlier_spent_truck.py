"""A truck of 0.2.0 takes a delegate's bad routine release, and spends its routine budget. The delegate rolls back with `--urgent`.
Right: the truck fetches the old bundle at once. With --control the delegate publishes the old file with `--urgent`."""

import os
import subprocess
import time

from rigs.bucket import CONTROL, active, device, done, must, need, procs, publish, until
from rigs.conflicts import carry, delegate, on_device
from rigs.rollbacks import go_back
from rigs.trail import earlier

GOOD, BAD = os.urandom(60_000), os.urandom(10_000)
must("issuer init A --stamp-bits 8"), delegate("D"), earlier("8e85c00", "device init t --trust trust.json"), device("gw", 7000)
good = publish("D", GOOD, "--urgent")["version"]
publish("D", BAD), carry("D", "gw")
line = "device run t --trust trust.json --link=udp://127.0.0.1:0?peer=127.0.0.1:7000&budget=1MB"
procs.append(subprocess.Popen([os.environ["DRIFTCAST_8E85C00"], *line.split()], stderr=subprocess.DEVNULL))
need(until(lambda: active("t") == BAD, 60), "the truck did not take the bad release")
publish("A", os.urandom(900_000), cls="maps"), carry("A", "gw")
need(until(lambda: on_device("t", "maps").get("progress"), 60), "the truck did not begin on the maps")
time.sleep(6)
publish("D", GOOD, "--urgent") if CONTROL else go_back(f"issuer rollback D rev {good} --urgent", unheard=True)
carry("D", "gw")
done(until(lambda: active("t") == GOOD, 40), f"the truck has the {'good' if active('t') == GOOD else 'bad'} bundle")
