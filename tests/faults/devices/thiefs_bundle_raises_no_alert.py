"""A thief's bundle is active on a truck. The operator revokes the keys, and the truck's status says that the bundle may be a thief's.
Right: one of the manual's alert rules fires for the truck within an hour, as `--max-age` fails at once. With --control the operator
publishes the class again, so that nothing is wrong. Run it from the project's root: promtool evaluates the rules of docs/monitoring.md.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil
import time

from rigs.services import CONTROL, active, done, issuer, metric, must, need, port, publish, run, start, until
from rigs.verdicts import any_alert, verdict

link, api = issuer(), port()
shutil.copy("iss/trust.json", ".")
must("device init t --trust trust.json")
publish("deny 17\n")
start(f"device run t --trust trust.json --class rev --api {api} {link()}")
need(until(lambda: active() == b"deny 17\n", 30), "no bundle")
shutil.copytree("iss", "thief", ignore=shutil.ignore_patterns("*.sock"))
publish("allow all\n", flags="--urgent", at="thief")
run("issuer export thief stick")
run("device import t stick")
need(active() == b"allow all\n", "the thief's bundle is not active")
need(until(lambda: not run("issuer status iss").ok, 60), "the issuer did not hear of the theft")
run("issuer revoke iss")
if CONTROL:
    publish("deny 17\n", flags="--urgent")
    need(until(lambda: active() == b"deny 17\n", 60), "the remedy did not come")
need(until(lambda: metric(api, "epoch") == 2 and (verdict() == 2 or active() != b"allow all\n"), 90), "the truck has no doubt")
time.sleep(5)
is_thiefs, fires = active() == b"allow all\n", any_alert(api)
current = metric(api, 'bundle_current{class="rev"}')
done(fires or not is_thiefs, f"the thief's bundle is active: {is_thiefs}; --max-age exits with {verdict()}; bundle_current is {current}; an alert fires: {fires}")
