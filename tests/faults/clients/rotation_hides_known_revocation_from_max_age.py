"""A truck knows of a revocation that its budget cannot bring yet, so `--max-age` fails. It then gets a new root, and nothing else.
Right: `--max-age` still fails, since the revoked bundle is still active. With --control there is no rotation.
Usage: rotation_hides_known_revocation_from_max_age.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import subprocess

from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, publish, run, status, stop, until

fleet()
publish("rev", b"allow 17")
daemons = [issuer("udp://127.0.0.1:7000"), device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7000&budget=100kB")]
need(until(lambda: has("truck", "rev", b"allow 17"), 20), "no first delivery")
publish("rev", os.urandom(500_000), "--urgent")
code = lambda: subprocess.run([BIN, "device", "status", "truck", "--max-age", "1h"], capture_output=True).returncode
need(until(lambda: code() == 2, 20), "the truck did not hear of the revocation")
for daemon in daemons:
    stop(daemon)
if not CONTROL:
    run("issuer rotate iss")
    shutil.copy("iss/trust.json", ".")
device("truck", "udp://127.0.0.1:7600?direction=receive")
done(code() == 2, f"--max-age exits with {code()}, and the class is {status('truck')['classes']['rev']['state']}")
