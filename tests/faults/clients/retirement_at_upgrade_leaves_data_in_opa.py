"""Right: a retirement takes the data out of OPA too. OPA got its bundle, which has no roots, from c62db97. That daemon is stopped for the
upgrade, the class is retired, and the new daemon starts and hears of that before OPA asks again. In the control both daemons are new.
Usage: retirement_at_upgrade_leaves_data_in_opa.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess
import time

from rigs.opa import *
from rigs.services import *

old = os.environ.get("DRIFTCAST_C62DB97")
need(old, "DRIFTCAST_C62DB97 is needed")
link = bridging_issuer()
first = BIN if CONTROL else old
need(subprocess.run([first, *"device init t --trust iss/trust.json".split()], capture_output=True).returncode == 0, "init")
line = f"device run t --trust iss/trust.json {link()} --api {api}"
procs.append(daemon := subprocess.Popen([first, *line.split()], env=ENV, stderr=subprocess.DEVNULL))
publish(build(DOOR), "door")
publish("map 1", "maps")
opa("door")
need(until(is_open, 20), "OPA did not load the bundle")
time.sleep(1)
stop(daemon)
must("issuer retire iss door --urgent")
time.sleep(5)
start(line)
need(until(lambda: not active("door"), 20), "the truck kept the bundle")
ok = until(lambda: ask("permits") is None, 30)
done(ok, f"OPA is at {ask('system/bundles/door/manifest/revision')!r}, permits {ask('permits')}, --max-age exits {run('device status t --max-age 1h').returncode}")
