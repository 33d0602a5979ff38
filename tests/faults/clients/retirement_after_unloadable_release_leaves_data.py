"""Right (C7): a retirement takes the data out of OPA too. The bundle in force has no roots, as in the manual. The next names its roots, but OPA
cannot compile it and keeps the last. The operator then retires the class. The control leaves out the faulty release.
Usage: retirement_after_unloadable_release_leaves_data.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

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
import io
import tarfile

link = issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish(build(DOOR), "door")
publish("map 1", "maps")
opa("door")
need(until(is_open, 20), "OPA did not load the bundle")
if not CONTROL:
    out = io.BytesIO()
    with tarfile.open(fileobj=out, mode="w:gz") as tar:
        for name, text in (DOOR | ROOTS | {"door.rego": "package door\nopen if newer_builtin(input.badge)\n"}).items():
            info = tarfile.TarInfo("/" + name)
            info.size = len(text)
            tar.addfile(info, io.BytesIO(text.encode()))
    publish(out.getvalue(), "door")
    need(until(lambda: any("newer_builtin" in e for e in errors()), 20), "OPA did not refuse the release")
must("issuer retire iss door --urgent")
need(until(lambda: not active("door"), 20), "the truck kept the bundle")
ok = until(lambda: ask("permits") is None, 40)
done(ok, f"OPA is at {ask('system/bundles/door/manifest/revision')!r}, permits {ask('permits')}, --max-age exits {run('device status t --max-age 1h').returncode}")
