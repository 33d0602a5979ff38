"""Right: one process at a time has the store. The device has once been opened by this release, and now runs the daemon of c62db97, as
after a rollback. `device init` of this release must be refused. In the control only c62db97 has opened the device.
Usage: init_ignores_lock_of_earlier_daemon.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess

from rigs.services import *

old = os.environ.get("DRIFTCAST_C62DB97")
need(old, "DRIFTCAST_C62DB97 is needed")
link = issuer()
enrol = "device init t --trust iss/trust.json"
need(subprocess.run([old if CONTROL else BIN, *enrol.split()], capture_output=True).returncode == 0, "init")
procs.append(subprocess.Popen([old, *f"device run t --trust iss/trust.json {link()}".split()], env=ENV, stderr=subprocess.DEVNULL))
publish("allow b17\n")
need(until(active, 20), "c62db97 did not take the bundle")
r = run(enrol)
done(not r.ok, f"`device init` beside the running daemon exits {r.returncode} {r.last}")
