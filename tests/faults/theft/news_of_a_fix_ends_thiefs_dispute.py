"""Right: a truck that has called its bundle a possible thief's goes on failing --max-age for as long as that bundle is active.

After `revoke --overrule` the truck is `disputed`. The delegate publishes again, as advised, and the truck hears of that release on a slow
link, but the contact ends before the bundle is in. With --control the delegate does not publish."""

import json
import os
import shutil
import time

from rigs.offices import CONTROL, active, done, key, link, must, need, publish, run, start, stop, until

must("issuer init A --stamp-bits 8")
shutil.move(key("A", "root"), "root.key")
must(f"issuer rotate A --key root.key --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
publish("A", "revocations", "deny 1")
shutil.copy("A/trust.json", "trust.json")
must("issuer join M --trust trust.json --key maps.key")
publish("M", "maps", "the delegate's", "--urgent")
for name in ("gateway", "truck"):
    must(f"device init {name} --trust trust.json")
gateway = start("device run gateway --trust trust.json " + link(7002))
start("issuer run A " + link(7001, 7002))
start("issuer run M " + link(7003, 7002))
TRUCK = "device run truck --trust trust.json " + link(7004, 7002)
truck = start(TRUCK)
need(until(lambda: active("truck", "maps") and "maps version" in run("issuer status A").stdout, 30), "the fleet did not start")
stop(truck)
must(f"issuer join thief --trust trust.json --key {key('A', 'release')}")
publish("thief", "maps", "the thief's", "--urgent")
must("issuer export thief loot")
must("device import truck loot")
run("issuer revoke A --key root.key --overrule")
start(TRUCK + "&rate=8kbit")


def maps():
    return json.loads(run("device status truck --json").stdout)["classes"]["maps"]


need(until(lambda: maps()["state"] == "disputed", 60), "the truck has no dispute")
need(until(lambda: "epoch 3" in run("issuer status M").stdout, 30), "the delegate lacks the new root")
if not CONTROL:
    publish("M", "maps", os.urandom(300_000).hex(), "--urgent")
    need(until(lambda: maps()["progress"], 60), "the truck did not hear of the release")
stop(gateway)
time.sleep(5)
need(active("truck", "maps") == "the thief's", "the truck has left the thief's bundle")
code, seen = run("device status truck --max-age 1h").returncode, maps()
done(code == 2, f"the thief's bundle is active as {seen['state']}, with the note {seen['note']!r}; --max-age exits with {code}")
