"""OPA polls every ten minutes. It has had a good bundle, and has just fetched a bad one. The issuer rolls back urgently.
Right: 150 s later OPA has the rollback, or `--max-age` fails. With --control a new bundle replaces the bad one instead.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import subprocess
import time

from rigs.opa import DOOR, ROOTS, api, at, build, is_open, opa
from rigs.services import CONTROL, ENV, active, done, get, issuer, must, need, procs, publish, start, status, stop, until, write
from rigs.verdicts import verdict

link = issuer()
good, bad, new = (build({**DOOR, **ROOTS, "data.json": json.dumps({"permits": permits})}) for permits in ([], ["b17"], ["b18"]))
must("device init t --trust iss/trust.json")
publish(good, "policy")
start(f"device run t --trust iss/trust.json --api {api} {link()}")
earlier = opa("policy")
need(until(lambda: is_open() is False, 30), "OPA did not load the first bundle")
first = status()["classes"]["policy"]["version"]
time.sleep(3)

# A restart stands in for the wait until OPA's next poll.
stop(earlier)
publish(bad, "policy")
need(until(lambda: active("policy") == bad, 30), "the bad bundle did not come")
bundle = {"service": "d", "resource": "bundles/policy", "polling": {"min_delay_seconds": 600, "max_delay_seconds": 660}}
write("slow.json", json.dumps({"services": {"d": {"url": f"http://127.0.0.1:{api}"}}, "bundles": {"policy": bundle}}))
line = f"opa run --server --addr 127.0.0.1:{at} --config-file slow.json --skip-version-check"
time.sleep(1)
procs.append(subprocess.Popen(line.split(), env=ENV, stderr=subprocess.DEVNULL))
need(until(lambda: get(at, "/health")[0] and is_open(), 30), "OPA did not load the bad bundle")
must(f"issuer rollback iss policy {first} --urgent")
need(until(lambda: active("policy") == good, 30), "the rollback did not come")
if CONTROL:
    publish(new, "policy", "--urgent")
    need(until(lambda: active("policy") == new, 30), "the new bundle did not come")
time.sleep(150)
until(lambda: time.sleep(1) or verdict() == 2, 30)
opens, code = is_open(), verdict()
done(not opens or code == 2, f"over 150 s after the rollback, OPA enforces the revoked bundle: {opens}; --max-age exits with {code}")
