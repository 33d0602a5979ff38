"""Right: `rotate` lists each class that must be published again, and `issuer status` fails on a class that a rotation left behind.
A revocation of `badges` has reached the gateway, and not yet the truck. A routine version follows while the issuer's daemon is down, and then
the issuer's disk is lost. Its floor, on other storage as the manual advises, survives. The operator follows "The issuer's disk is lost", and
publishes what `rotate` lists. With --control the floor is lost too.
Usage: rotation_signs_release_without_files.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import shutil

from rigs.offices import (
    CONTROL,
    active,
    done,
    key,
    link,
    must,
    need,
    publish,
    remove,
    run,
    start,
    stop,
    until,
)


def device(name, *ports):
    must(f"device init {name} --trust saved.json")
    return start(f"device run {name} --trust saved.json {link(*ports)}")


def shown(name):
    return json.loads(run(f"device status {name} --json").stdout or "{}")


must("issuer init issuer --stamp-bits 8")
shutil.move(key("issuer", "root"), "root.key")
publish("issuer", "badges", "deny 1")
must("issuer rotate issuer --key root.key")
shutil.copy("issuer/trust.json", "saved.json")
daemon = start("issuer run issuer " + link(7001, 7002))
device("gateway", 7002, 7001)
truck = device("truck", 7003, 7002)
need(until(lambda: active("truck", "badges") == "deny 1", 30), "the truck did not get its first release")
stop(truck)
publish("issuer", "badges", "deny 1 17", "--urgent")
need(until(lambda: active("gateway", "badges") == "deny 1 17", 30), "the gateway did not get the revocation")
stop(daemon)
latest = "deny 1 17 " + " ".join(str(n * 7919 % 100003) for n in range(500))
publish("issuer", "badges", latest)
remove("issuer", *["issuer.floor"] * CONTROL)

must("issuer join issuer --trust saved.json")
said = must("issuer rotate issuer --key root.key").stdout
if any("publish" in line and "badges" in line for line in said.splitlines()):
    publish("issuer", "badges", latest)
start("issuer run issuer " + link(7001, 7002))
need(until(lambda: shown("gateway").get("epoch") == 3, 30), "the gateway did not get the new root")
device("truck", 7003, 7002)
arrived = until(lambda: "17" in active("truck", "badges"), 130)
status = run("issuer status issuer")
done(
    arrived or status.returncode != 0,
    f"the truck has {active('truck', 'badges')[:9]!r}; rotate said {[line for line in said.splitlines() if 'badges' in line]}; "
    f"status exits {status.returncode}: {status.stdout.splitlines()[-1]}",
)
