"""Right (C7): a retirement takes the data out of OPA too. The first bundle has no roots, as in the manual. The next names the root `door` and
keeps its permits under that. The class is then retired. The control leaves out the second release.
Usage: retirement_after_roots_were_added_leaves_data.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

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
publish(build(DOOR), "door")
publish("map 1", "maps")
opa("door")
need(until(is_open, 20), "OPA did not load the bundle")
if not CONTROL:
    rules = DOOR["door.rego"].replace("data.permits", "data.door.permits")
    publish(build({"door.rego": rules, "data.json": '{"door": {"permits": ["b17"]}}', ".manifest": '{"roots": ["door"]}'}), "door")
    need(until(lambda: ask("door/permits"), 20), "OPA did not load the second release")
must("issuer retire iss door --urgent")
need(until(lambda: not active("door"), 20), "the truck kept the bundle")
ok = until(lambda: ask("permits") is None, 30)
done(ok, f"OPA is at {ask('system/bundles/door/manifest/revision')!r}, permits {ask('permits')}, --max-age exits {run('device status t --max-age 1h').returncode}")
