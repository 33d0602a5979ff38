"""A truck has all of a scheduled bundle. The issuer rotates its keys plainly, and the truck is reloaded with the new trust file. It
has no contact until after the date.
Right: it needs no link on the date. Failing that, it does not call the old bundle `current` and pass `--max-age`.
--control reloads it with the old trust file.  Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil
import signal
import time

from rigs.rollouts import CONTROL, active, copy, done, link, must, need, not_before, publish, run, start, until
from rigs.schedules import policy, rollout_state, status

must("issuer init iss --stamp-bits 8"), copy("iss/trust.json", "trust.json"), must("device init t --trust trust.json")
truck = start(f"device run t --trust trust.json {link(0)}")
need(until(lambda: status("t").get("daemon") == "running", 120), "the truck did not start")
publish("iss", "policy", "general"), publish("iss", "policy", "scheduled", not_before(date := int(time.time()) + 60))
must("issuer export iss parcel"), must("device import t parcel"), must("issuer rotate iss")
need(rollout_state("t") == "scheduled", "the truck has no schedule")
if not CONTROL:
    shutil.copy("iss/trust.json", ".")
truck.send_signal(signal.SIGHUP)
need(until(lambda: CONTROL or status("t")["epoch"] == 2, 60) and time.time() < date, "the new keys were not taken before the date")

ok = until(lambda: active("t", "policy") == "scheduled", date + 60 - time.time())
state, code = policy("t")["state"], run("device status t --max-age 1h").returncode
done(
    ok or (state != "current" and code == 2),
    f"after the date it runs {active('t', 'policy')}, is {state}, shows the rollout as {rollout_state('t')}; --max-age exits with {code}",
)
