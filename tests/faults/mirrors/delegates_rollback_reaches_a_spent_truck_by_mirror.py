"""A truck on a static mirror takes a bad routine release of a delegated class, and spends its routine budget. The issuer, which runs 0.2.0,
rolls back with `--urgent`. Right: the truck has the old bundle within ten minutes. Its clock runs 40 times as fast.
`--control` publishes the old file with `--urgent`."""

import json
import os
import time

from rigs.mirrors import FAST_CLOCK, LINK, SPEED, paused
from rigs.rollbacks import issuers_run_earlier
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, until

web(), issuers_run_earlier()
fleet(), run(f"issuer rotate iss --delegate {run('issuer keygen delegate.key').strip()}=list")
publish("list", b"good", "--urgent")
good = json.loads(run("issuer log iss --json").splitlines()[-1])["version"]
publish("list", b"bad"), issuer("udp://127.0.0.1:7400", more="--mirror mirror")
truck = device("truck", LINK + "?budget=500kB", env=FAST_CLOCK)
need(until(lambda: has("truck", "list", b"bad"), 60), "the bad release did not come")
for _ in range(8):
    with paused(truck):
        publish("maps", os.urandom(60_000))
    time.sleep(3)
need(until(lambda: "holding back" in run("device status truck"), 30), "the budget is not spent")
# Its polls use up the budget's upkeep.
time.sleep(1200 / SPEED)

publish("list", b"good", "--urgent") if CONTROL else run(f"issuer rollback iss list {good} --urgent")
# The head holds only the latest statement, so the truck must ask for the rollback's.
publish("other", b"deny 17", "--urgent")
began = time.time()
until(lambda: has("truck", "list", b"good"), 1800 / SPEED)
minutes = (time.time() - began) * SPEED / 60
done(minutes <= 10, f"the truck kept the bad release for {minutes:.0f} minutes")
