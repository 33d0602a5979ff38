"""Right: a retirement takes the data out of OPA too. c62db97 serves a bundle that has no roots, and then one that names the root `door`.
The device is upgraded, OPA asks the new daemon, and the class is retired. In the control both daemons are new.
Usage: data_from_before_upgrade_stays_in_opa.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess
import time

from rigs.opa import *
from rigs.services import *

old = os.environ.get("DRIFTCAST_C62DB97")
need(old, "DRIFTCAST_C62DB97 is needed")
link = issuer()
first = BIN if CONTROL else old
need(subprocess.run([first, *"device init t --trust iss/trust.json".split()], capture_output=True).returncode == 0, "init")
line = f"device run t --trust iss/trust.json {link()} --api {api}"
procs.append(daemon := subprocess.Popen([first, *line.split()], env=ENV, stderr=subprocess.DEVNULL))
publish(build(DOOR), "door")
publish("map 1", "maps")
opa("door")
need(until(is_open, 20), "OPA did not load the bundle")
publish(build({"data.json": '{"door": {"permits": ["b17"]}}', ".manifest": '{"roots": ["door"]}'}), "door")
need(until(lambda: ask("door/permits"), 20), "OPA did not load the second release")
time.sleep(1)
stop(daemon)
start(line)
need(until(lambda: os.path.exists("t/opa/door"), 30), "OPA did not ask the new daemon")
must("issuer retire iss door --urgent")
need(until(lambda: ask("door") is None, 30), "OPA did not unload the second release")
done(until(lambda: ask("permits") is None, 15), f"OPA has the permits {ask('permits')}")
