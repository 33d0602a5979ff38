"""A class has a delegate. The issuer, which runs 0.2.0, publishes a revocation, stages a bundle, and halts it with `--urgent`.
Right: each row of `fleet report` is a version of the log, and nothing is said to leave a
revocation out. In the control the class has no delegate.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import shutil
import time

from rigs.bucket import CONTROL, active, device, done, link, log_of, must, need, publish, rules, start, until
from rigs.rollbacks import issuers_run_earlier

issuers_run_earlier()
must("issuer init A --stamp-bits 8")
key = must("issuer keygen office.key").stdout.strip()
must(f"issuer rotate A --delegate {key}={'maps' if CONTROL else 'rev'}")
shutil.copy("A/trust.json", ".")
must("device init gateway --trust trust.json")
start(f"device run gateway --trust trust.json --api 127.0.0.1:7500 {link(7402)}")
device("truck", 7410, 7402)
start(f"issuer run A {link(7400, 7402)}")
publish("A", rules("stolen"), "--urgent")
need(until(lambda: active("truck") == rules("stolen"), 30), "the revocation did not arrive")
publish("A", rules("stolen", "harmful"), "--stage 99.99%")
need(until(lambda: active("truck") == rules("stolen", "harmful"), 30), "the staged bundle did not arrive")
must("issuer rollback A rev --urgent")
need(until(lambda: active("truck") == rules("stolen"), 30), "the halt did not arrive")
time.sleep(6)
must("issuer status A")
REPORT = "fleet report --from http://127.0.0.1:7500 --trust A/trust.json"
text, rows = must(REPORT).stdout, json.loads(must(REPORT + " --json").stdout)["releases"]
invented = sorted({row["version"] for row in rows} - {line.get("version") for line in log_of("A")})
warns = "signed without this one's revocation" in text
print(text)
done(not invented and not warns, f"versions in the report that the log lacks: {invented}; it warns of a lost revocation: {warns}")
