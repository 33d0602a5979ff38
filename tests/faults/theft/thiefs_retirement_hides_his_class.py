"""Right: `revoke` names each class in which it knows that devices may hold a thief's bundle, and fails (K7).
The thief publishes a class of his own, which a truck takes before it drives off, and then retires it. The issuer hears both.
The new root voids that retirement, so the truck keeps the bundle, and `revoke` or `issuer status` must name the class.
With --control he does not retire it.
Usage: thiefs_retirement_hides_his_class.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import shutil
import time

from rigs.offices import CONTROL, active, done, key, link, must, need, publish, run, start, stop, until, version

must("issuer init A --stamp-bits 8")
publish("A", "rev", "deny 1")
shutil.copy("A/trust.json", ".")
must(f"issuer join T --trust trust.json --key {key('A', 'release')}"), must("issuer resume T")


def device(name, *ports):
    run(f"device init {name} --trust trust.json")
    return start(f"device run {name} --trust trust.json {link(*ports)}")


def heard(v):
    return any(it["version"] == v for it in json.loads(run("issuer status A --json").stdout)["classes"])


start(f"issuer run A {link(7001, 7002)}"), device("gateway", 7002)
truck, thief = device("truck", 7003, 7002), start(f"issuer run T {link(7004, 7002)}")
first = version(publish("T", "extra", "allow all", "--urgent"))
need(until(lambda: active("truck", "extra") == "allow all" and heard(first), 30), "the thief got nowhere")
stop(truck)
if not CONTROL:
    ended = version(must("issuer retire T extra --urgent"))
    need(until(lambda: heard(ended) and not active("gateway", "extra"), 30), "the retirement was not heard")
stop(thief)
revoke = run("issuer revoke A --overrule")
publish("A", "rev", "deny 2", "--urgent")
need(until(lambda: active("gateway", "rev") == "deny 2", 30), "the new root did not go out")
device("truck", 7003, 7002)
need(until(lambda: active("truck", "rev") == "deny 2", 30), "the truck did not come back")
time.sleep(10)
status = run("issuer status A")
is_named = "extra" in revoke.stdout + revoke.stderr + status.stdout + status.stderr
done(
    is_named or not active("truck", "extra"),
    f"the truck has {active('truck', 'extra')!r}; revoke exits {revoke.returncode} and status {status.returncode}; named: {is_named}",
)
