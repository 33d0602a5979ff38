"""A truck knows of a revocation, and has none of its bundle. It gets a new root, leaves the class out for one run, and takes it again.
Right: the revoked bundle stays away, or `--max-age` fails. With --control the class is never left out.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import subprocess
import time

from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, publish, run, stop, until

code = lambda name: subprocess.run([BIN, "device", "status", name, "--max-age", "1h"], capture_output=True).returncode
fleet()
publish("rev", b"allow 17")
publish("maps", b"north")
run("issuer export iss first")
for name in ("truck", "van"):
    run(f"device init {name} --trust trust.json")
    run(f"device import {name} first")

# The van's budget cannot bring the bundle, so its parcel has only the release.
publish("rev", os.urandom(500_000), "--urgent")
daemons = [issuer("udp://127.0.0.1:7000"), device("van", "udp://127.0.0.1:0?peer=127.0.0.1:7000&budget=100kB")]
need(until(lambda: code("van") == 2, 20), "the van did not hear of the revocation")
for daemon in daemons:
    stop(daemon)
for line in ("device export van second", "device import truck second"):
    subprocess.run([BIN, *line.split()], capture_output=True)
need(code("truck") == 2, "the truck did not hear of the revocation")

run("issuer rotate iss")
shutil.copy("iss/trust.json", ".")
for classes in ("", "" if CONTROL else "--class maps", ""):
    truck = device("truck", "udp://127.0.0.1:7600?direction=receive", more=classes)
    time.sleep(3)
    stop(truck)
is_revoked, verdict = has("truck", "rev", b"allow 17"), code("truck")
done(not is_revoked or verdict == 2, f"the revoked bundle is active: {is_revoked}, and --max-age exits with {verdict}")
