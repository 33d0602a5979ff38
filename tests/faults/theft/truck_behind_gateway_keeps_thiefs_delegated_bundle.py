"""Right: a truck that has the revoking root does not call a thief's bundle of a delegated class current, or pass --max-age on it.

The thief gives the bundle to a truck that is away. The operator overrules, and the truck returns to the gateway. The issuer's and the
delegate's daemons run throughout. With --control the delegate publishes again, as `revoke` advises."""

import json
import shutil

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
start("device run gateway --trust trust.json " + link(7002))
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
start(TRUCK)


def report(of):
    return json.loads(run(of + " --json").stdout)


need(until(lambda: report("device status truck")["epoch"] == 3, 30), "the new root did not arrive")
if CONTROL:
    need(until(lambda: "epoch 3" in run("issuer status M").stdout, 30), "the delegate lacks the new root")
    publish("M", "maps", "the delegate's", "--urgent")


def exits():
    return [run(it).returncode for it in ("issuer status A", "issuer status M", "device status truck --max-age 1h")]


def state():
    return report("device status truck")["classes"]["maps"]["state"]


is_right = until(lambda: (exits()[2] and state() != "current") or active("truck", "maps") == "the delegate's", 30)
done(is_right, f"the truck has {active('truck', 'maps')!r} as {state()}; the issuer's, the delegate's and its own status exit {exits()}")
