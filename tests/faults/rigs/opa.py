"""The real OPA, on the port `at`, with bundles from a daemon's API on the port `api`."""

import json
import os
import shutil
import subprocess

from rigs.services import ENV, get, need, port, procs, read, until, write

need(shutil.which("opa"), "opa is needed")


def build(files, secret=None):
    shutil.rmtree("source", ignore_errors=True)
    os.mkdir("source")
    for name, text in files.items():
        write("source/" + name, text)
    signing = f"--signing-alg HS256 --signing-key {secret}" if secret else ""
    need(subprocess.run(f"opa build --bundle source --output b.tar.gz {signing}".split()).returncode == 0, "opa build")
    return read("b.tar.gz")


def opa(*classes, secret=None):
    polling = {"long_polling_timeout_seconds": 60, "min_delay_seconds": 1, "max_delay_seconds": 2}
    keys, signing = ({"keys": {"k": {"algorithm": "HS256", "key": secret}}}, {"signing": {"keyid": "k"}}) if secret else ({}, {})
    bundles = {c: {"service": "d", "resource": "bundles/" + c, "polling": polling, **signing} for c in classes}
    write("opa.json", json.dumps({"services": {"d": {"url": f"http://127.0.0.1:{api}"}}, "bundles": bundles, **keys}))
    line = f"opa run --server --addr 127.0.0.1:{at} --config-file opa.json --skip-version-check"
    procs.append(subprocess.Popen(line.split(), env=ENV, stderr=open("opa.log", "a")))
    need(until(lambda: get(at, "/health")[0], 30), "OPA did not start")


ask = lambda path: json.loads(get(at, "/v1/data/" + path)[1]).get("result")
is_open = lambda: json.loads(get(at, "/v1/data/door/open", method="POST", body='{"input": {"badge": "b17"}}')[1]).get("result")
errors = lambda: [json.loads(l)["msg"] for l in read("opa.log").decode().splitlines() if '"level":"error"' in l]
DOOR = {"door.rego": "package door\ndefault open := false\nopen if input.badge in data.permits\n", "data.json": '{"permits": ["b17"]}'}
ROOTS = {".manifest": '{"roots": ["door", "permits"]}'}
api, at = port(), port()
