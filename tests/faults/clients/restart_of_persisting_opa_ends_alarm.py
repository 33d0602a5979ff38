"""An OPA that verifies signatures and has `persist: true` refuses a retirement, whose empty bundle has the wrong key.
The operator restarts it, as `device status` advises.
Right: --max-age fails for as long as OPA enforces the retired policy. In the control OPA does not persist.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import subprocess
import time

from rigs.opa import DOOR, ROOTS, api, at, build, is_open
from rigs.services import CONTROL, ENV, done, get, issuer, metric, must, need, procs, publish, read, run, start, status, stop, until, write


def opa():
    procs.append(subprocess.Popen(f"opa run --server --addr 127.0.0.1:{at} -c opa.json --skip-version-check".split(), env=ENV, stderr=open("opa.log", "a")))
    need(until(lambda: get(at, "/health")[0], 60), "OPA did not start")
    return procs[-1]


polling = {"long_polling_timeout_seconds": 60, "min_delay_seconds": 1, "max_delay_seconds": 2}
bundle = {"service": "d", "resource": "bundles/door", "polling": polling, "persist": not CONTROL, "signing": {"keyid": "k"}}
write("opa.json", json.dumps({"services": {"d": {"url": f"http://127.0.0.1:{api}"}}, "bundles": {"door": bundle}, "keys": {"k": {"algorithm": "HS256", "key": "secret"}}}))
build(DOOR | ROOTS)
subprocess.run("opa build --bundle source --signing-alg HS256 --signing-key secret --output b.tar.gz".split(), check=True)
link = issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish(b"other", "maps")
publish(read("b.tar.gz"), "door")
first = opa()
need(until(is_open, 30), "OPA did not load the policy")
write("empty", build(ROOTS, "wrong"))
must("issuer retire iss door --empty-bundle empty")
need(until(lambda: status()["classes"]["door"]["state"] == "retired", 30), "no retirement")
time.sleep(5)
before = run("device status t --max-age 1h")
stop(first)
opa()
time.sleep(15)
after = run("device status t --max-age 1h")
gauge = metric(api, 'retired_in_opa{class="door"}')
done(not (is_open() and after.ok), f"--max-age gave {before.returncode} ({before.last}); after OPA's restart {after.returncode}, gauge {gauge}, door open: {is_open()}")
