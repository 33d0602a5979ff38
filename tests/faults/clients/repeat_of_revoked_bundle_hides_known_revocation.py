"""A truck knows of a revocation that its budget cannot bring yet. It gets a new root, and is then killed and started again.
An issuer that was restored from before the revocation then gives it the revoked bundle, signed again under that root.
Right: `--max-age` and the metric fail throughout, with or without a daemon, until the class is published again.
With --control there is no rotation.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import subprocess
import time
import urllib.request

from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, publish, run, status, stop, until

UPLINK, API = "udp://127.0.0.1:0?peer=127.0.0.1:7000", "127.0.0.1:7401"
code = lambda: subprocess.run([BIN, "device", "status", "truck", "--max-age", "1h"], capture_output=True).returncode
is_outdated = lambda: b'bundle_outdated{class="rev"} 1' in urllib.request.urlopen(f"http://{API}/metrics").read()
missed = []


def watch(when, link, is_ready):
    truck = device("truck", link, more=f"--api {API}")
    need(until(is_ready, 30), f"the truck did not get that far: {when}")
    missed.extend([when] * (code() != 2) + [f"{when}, in the metric"] * (not is_outdated()))
    time.sleep(2)
    truck.kill()
    truck.wait()
    missed.extend([f"{when}, with no daemon"] * (code() != 2))


fleet()
publish("rev", b"allow 17")
shutil.copytree("iss", "backup")
daemons = [issuer("udp://127.0.0.1:7000"), device("truck", UPLINK + "&budget=100kB")]
need(until(lambda: has("truck", "rev", b"allow 17"), 20), "no first delivery")
first = status("truck")["classes"]["rev"]["version"]
publish("rev", os.urandom(500_000), "--urgent")
need(until(lambda: code() == 2, 20), "the truck did not hear of the revocation")
for daemon in daemons:
    stop(daemon)
for lost in ("iss", "iss.floor"):
    shutil.rmtree(lost)
os.rename("backup", "iss")
if not CONTROL:
    run("issuer resume iss")
    run("issuer rotate iss --unheard")
    shutil.copy("iss/trust.json", ".")
for when in ("after the root", "after a restart"):
    watch(when, "udp://127.0.0.1:7600?direction=receive", lambda: True)
issuer("udp://127.0.0.1:7000")
watch("beside the restored issuer", UPLINK, lambda: CONTROL or status("truck")["classes"]["rev"]["version"] > first)
device("truck", UPLINK)
publish("rev", b"deny 17", "--urgent --allow-shrink")
has_ended = until(lambda: has("truck", "rev", b"deny 17") and code() == 0, 30)
done(has_ended and not missed, f"the revocation was hidden {missed or 'never'}, and the alarm has ended: {has_ended}")
