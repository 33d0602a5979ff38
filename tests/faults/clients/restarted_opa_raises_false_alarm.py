"""An OPA without signatures is stopped during a long poll. Its class is retired, and OPA starts again and takes the empty bundle at once.
Right: 15 s later --max-age passes. In the control OPA runs throughout.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import subprocess
import time

from rigs.opa import DOOR, ROOTS, api, ask, at, build, is_open
from rigs.services import CONTROL, ENV, done, get, issuer, must, need, procs, publish, run, start, status, stop, until, write


def opa():
    procs.append(subprocess.Popen(f"opa run --server --addr 127.0.0.1:{at} -c opa.json --skip-version-check".split(), env=ENV, stderr=open("opa.log", "a")))
    need(until(lambda: get(at, "/health")[0], 60), "OPA did not start")
    return procs[-1]


polling = {"long_polling_timeout_seconds": 60, "min_delay_seconds": 1, "max_delay_seconds": 2}
bundle = {"service": "d", "resource": "bundles/door", "polling": polling}
write("opa.json", json.dumps({"services": {"d": {"url": f"http://127.0.0.1:{api}"}}, "bundles": {"door": bundle}}))
link = issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish(b"other", "maps")
publish(build(DOOR | ROOTS), "door")
first = opa()
need(until(is_open, 30), "OPA did not load the policy")
time.sleep(2)
if not CONTROL:
    stop(first)
must("issuer retire iss door")
need(until(lambda: status()["classes"]["door"]["state"] == "retired", 30), "no retirement")
if not CONTROL:
    opa()
time.sleep(15)
verdict = run("device status t --max-age 1h")
need(not is_open() and not ask("permits"), "OPA has the policy")
done(verdict.ok, f"OPA has nothing, and --max-age gives {verdict.returncode}: {verdict.last}")
