"""Right (upgrade): a device that ran at c62db97 runs after the upgrade. Its daemon runs as root, as in a container, in a directory that
user 1000 made for it. In the control root made the directory.
Usage: upgrade_strands_root_daemon_in_users_directory.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess

from rigs.services import *

old = os.environ.get("DRIFTCAST_C62DB97")
need(old, "DRIFTCAST_C62DB97 is needed")
link = bridging_issuer()
os.mkdir("t")
if not CONTROL:
    os.chown("t", 1000, 1000)
line = f"device run t --trust iss/trust.json {link()} --hook rev=true"
procs.append(daemon := subprocess.Popen([old, *line.split()], env=ENV, stderr=subprocess.DEVNULL))
publish("allow b17\n")
need(until(active, 20), "c62db97 did not take the bundle")
stop(daemon)
check = run(line.replace("run", "check", 1))
daemon = start(line)
publish("deny b17\n", flags="--urgent")
ok = until(lambda: active() == b"deny b17\n", 30)
done(ok, f"active {active()}, daemon exit {daemon.poll()}, check exit {check.returncode}, max-age {run('device status t --max-age 1h').returncode}; {[l for l in read('log').decode().splitlines() if 'INFO' not in l][-1:]}")
