"""Right: a retirement takes the data out of OPA too, or --max-age fails until OPA has restarted without it.
c62db97 serves a bundle that has no roots, and then one that names the root `door`.
The device and the issuer are upgraded, OPA asks the new daemon, and the class is retired. In the control both daemons are new.
The issuer is 3f2bd40 at first, since today's refuses that change of roots.
Usage: data_from_before_upgrade_stays_in_opa.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess
import time

from rigs.opa import *
from rigs.services import *

old = os.environ.get("DRIFTCAST_C62DB97")
need(old, "DRIFTCAST_C62DB97 is needed")
link = earlier_issuer()
first = BIN if CONTROL else old
need(subprocess.run([first, *"device init t --trust iss/trust.json".split()], capture_output=True).returncode == 0, "init")
line = f"device run t --trust iss/trust.json {link()} --api {api}"
procs.append(daemon := subprocess.Popen([first, *line.split()], env=ENV, stderr=subprocess.DEVNULL))
publish_earlier(build(DOOR), "door")
publish_earlier("map 1", "maps")
running = opa("door")
need(until(is_open, 20), "OPA did not load the bundle")
publish_earlier(build({"data.json": '{"door": {"permits": ["b17"]}}', ".manifest": '{"roots": ["door"]}'}), "door")
need(until(lambda: ask("door/permits"), 20), "OPA did not load the second release")
time.sleep(1)
stop(daemon)
stop(earlier_issuer.daemon)
start(earlier_issuer.line)
start(line)
need(until(lambda: os.path.exists("t/opa/door@seen"), 30), "OPA did not ask the new daemon")
must("issuer retire iss door --urgent")
need(until(lambda: ask("door") is None, 30), "OPA did not unload the second release")
done(is_gone_or_told(running, "permits", "door"), f"OPA has the permits {ask('permits')}")
