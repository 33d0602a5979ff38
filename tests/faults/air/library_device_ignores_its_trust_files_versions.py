"""A program enrols and opens a new device as the example of lib.rs does. Its trust file lists a revocation, and its only neighbour is a
truck that still has the bundle before. DRIFTCAST_HOST names a build of library_host.rs, which is that example.
Right (D2, B3): a new device takes nothing older than its trust file lists. With --control `device init` enrols it, from the same file.
Usage: library_device_ignores_its_trust_files_versions.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess

from rigs.wires import CONTROL, device, done, fleet, has, need, procs, publish, run, until

HOST, OLD, NEW = os.environ.get("DRIFTCAST_HOST"), b"allow everyone\n", b"deny driver 7 now\n"
need(HOST, "set DRIFTCAST_HOST")
fleet()
publish("rev", OLD)
run("issuer export iss parcel")
device("stale", "udp://127.0.0.1:7000")
run("device import stale parcel")
publish("rev", NEW, "--urgent")
if CONTROL:
    run("device init new --trust iss/trust.json")
line = [HOST, "new", "new.floor", "iss/trust.json", "rev", "udp://127.0.0.1:0?peer=127.0.0.1:7000"]
procs.append(subprocess.Popen(line, stdin=subprocess.PIPE))
is_wrong = until(lambda: has("new", "rev", OLD), 10)
run("issuer export iss parcel")
run("device import stale parcel")
need(until(lambda: has("new", "rev", NEW), 30), "the host does not hear its neighbour")
done(not is_wrong, f"the new device {'activated' if is_wrong else 'refused'} the bundle that its trust file shows to be revoked")
