"""Right (C7): a retired class is unloaded from OPA. OPA has two classes, each with roots. A release of `door` is built without its manifest, so
OPA refuses it and keeps the last. The operator then retires `door`, urgently. The control leaves out the faulty release.
Usage: retirement_after_rootless_release_is_refused_by_opa.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import os
import shutil
import subprocess

from rigs.services import *

need(shutil.which("opa"), "opa is needed")


def build(files):
    shutil.rmtree("source", ignore_errors=True)
    os.mkdir("source")
    for name, text in files.items():
        write("source/" + name, text)
    need(subprocess.run("opa build --bundle source --output b.tar.gz".split()).returncode == 0, "opa build")
    return read("b.tar.gz")


def opa(*classes):
    polling = {"long_polling_timeout_seconds": 60, "min_delay_seconds": 1, "max_delay_seconds": 2}
    bundles = {c: {"service": "d", "resource": "bundles/" + c, "polling": polling} for c in classes}
    write("opa.json", json.dumps({"services": {"d": {"url": f"http://127.0.0.1:{api}"}}, "bundles": bundles}))
    line = f"opa run --server --addr 127.0.0.1:{at} --config-file opa.json --skip-version-check"
    procs.append(subprocess.Popen(line.split(), env=ENV, stderr=open("opa.log", "a")))
    need(until(lambda: get(at, "/health")[0], 30), "OPA did not start")


ask = lambda path: json.loads(get(at, "/v1/data/" + path)[1]).get("result")
is_open = lambda: json.loads(get(at, "/v1/data/door/open", method="POST", body='{"input": {"badge": "b17"}}')[1]).get("result")
errors = lambda: [json.loads(l)["msg"] for l in read("opa.log").decode().splitlines() if '"level":"error"' in l]
DOOR = {"door.rego": "package door\ndefault open := false\nopen if input.badge in data.permits\n", "data.json": '{"permits": ["b17"]}'}
ROOTS = {".manifest": '{"roots": ["door", "permits"]}'}
api, at = port(), port()
link = issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish(build(DOOR | ROOTS), "door")
publish(build({"gate.rego": "package gate\nopen := true\n", ".manifest": '{"roots": ["gate"]}'}), "gate")
opa("door", "gate")
need(until(lambda: is_open() and ask("gate/open"), 20), "OPA did not load the bundles")
if not CONTROL:
    publish(build(DOOR), "door")
    need(until(lambda: any("overlap" in e for e in errors()), 20), "OPA did not refuse the release")
must("issuer retire iss door --urgent")
need(until(lambda: not active("door"), 20), "the truck kept the bundle")
ok = until(lambda: not is_open() and ask("permits") is None, 45)
done(ok, f"after the retirement door/open is {is_open()}, permits {ask('permits')}, --max-age exits {run('device status t --max-age 1h').returncode}; OPA: {errors()[-1:]}")
