"""OPA has loaded the newest bundle. The truck's DATA is restored from before it, and the truck fetches it again.
Right: status does not call OPA `behind`, since OPA has the active bundle and names it in its request.
In the control DATA stays as it is.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import gzip
import io
import json
import os
import shutil
import subprocess
import tarfile
import time
import urllib.request

from rigs.bucket import CONTROL, active, done, link, must, need, procs, publish, run, start, stop, until


def bundle(mark):
    file = io.BytesIO()
    with tarfile.open(fileobj=file, mode="w") as tar:
        for name, value in {"/.manifest": {"roots": ["pol"]}, "/data.json": {"pol": mark}}.items():
            entry, text = tarfile.TarInfo(name), json.dumps(value).encode()
            entry.size = len(text)
            tar.addfile(entry, io.BytesIO(text))
    return gzip.compress(file.getvalue(), mtime=0)


def loaded():
    try:
        return json.load(urllib.request.urlopen("http://127.0.0.1:8181/v1/data/pol", timeout=5)).get("result")
    except OSError:
        return None


ISSUER, TRUCK = f"issuer run A {link(7400)}", f"device run truck --trust trust.json --api 127.0.0.1:7401 {link(7402, 7400)}"
must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", bundle("old"), cls="pol")
must("device init truck --trust trust.json")
issuer, truck = start(ISSUER), start(TRUCK)
polling = {"long_polling_timeout_seconds": 120, "min_delay_seconds": 1, "max_delay_seconds": 2}
source = {"service": "truck", "resource": "bundles/pol", "polling": polling}
with open("opa.json", "w") as config:
    json.dump({"services": {"truck": {"url": "http://127.0.0.1:7401"}}, "bundles": {"pol": source}}, config)
OPA = "opa run --server --addr 127.0.0.1:8181 --config-file opa.json --skip-version-check"
procs.append(subprocess.Popen(OPA.split(), stderr=subprocess.DEVNULL))
need(until(lambda: loaded() == "old", 30), "OPA loaded nothing")
time.sleep(2)
subprocess.run(["cp", "-a", "truck", "backup"], check=False)
publish("A", bundle("new"), cls="pol")
need(until(lambda: loaded() == "new", 30), "OPA did not load the new bundle")
time.sleep(1)
stop(truck)
stop(issuer)
if not CONTROL:
    shutil.rmtree("truck")
    os.rename("backup", "truck")
start(TRUCK)
time.sleep(4)
start(ISSUER)
need(until(lambda: active("truck", "pol") == bundle("new"), 60), "the bundle did not come back")
time.sleep(10)
need(loaded() == "new", "OPA lost its bundle")
r = run("device status truck --json --max-age 1h")
faults = json.loads(r.stdout)["opa_faults"]
done(not faults, f"OPA has the active bundle; status has the OPA faults {faults}, and --max-age exits with {r.returncode}")
