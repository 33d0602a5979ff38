"""Right: a lost issuer is rebuilt from the root key and any trust.json, by `join`, `rotate` and `publish`. A class that the
rotation leaves behind is listed, and `issuer status` fails until it is published again.
The saved trust.json is of the last epoch, but `badges` was made after it. Its revocation has reached the gateway, and not yet the truck, when
the issuer's disk is lost. The operator follows "The issuer's disk is lost" in runbooks.md, publishes every class that the commands name, and starts
the daemon beside the gateway. With --control the saved trust.json lists `badges`.
Usage: rebuild_strands_unlisted_class.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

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


def device(name, *ports, trust="saved.json"):
    must(f"device init {name} --trust {trust}")
    return start(f"device run {name} --trust {trust} {link(*ports)}")


def shown(name):
    return json.loads(run(f"device status {name} --json").stdout or "{}")


must("issuer init issuer --stamp-bits 8")
shutil.move(key("issuer", "root"), "root.key")
publish("issuer", "routes", "ban 1")
must("issuer rotate issuer --key root.key")
shutil.copy("issuer/trust.json", "saved.json")
publish("issuer", "badges", "deny 1")
if CONTROL:
    shutil.copy("issuer/trust.json", "saved.json")
daemon = start("issuer run issuer " + link(7001, 7002))
device("gateway", 7002, 7001)
truck = device("truck", 7003, 7002)
need(until(lambda: active("truck", "badges") == "deny 1", 30), "the truck did not get its first release")
stop(truck)
publish("issuer", "badges", "deny 1 17", "--urgent")
need(until(lambda: active("gateway", "badges") == "deny 1 17", 30), "the gateway did not get the revocation")
stop(daemon)
remove("issuer", "issuer.floor")

must("issuer join issuer --trust saved.json")
said = must("issuer rotate issuer --key root.key").stdout
publish("issuer", "routes", "ban 1", "--urgent")
start("issuer run issuer " + link(7001, 7002))
need(until(lambda: shown("gateway").get("epoch") == 3, 30), "the gateway did not get the new root")
device("truck", 7003, 7002)
device("new", 7004, 7002, trust="issuer/trust.json")


def is_mended():
    status = run("issuer status issuer")
    if "badges" in said + status.stdout + status.stderr and active("gateway", "badges") != "deny 1 17 again":
        publish("issuer", "badges", "deny 1 17 again", "--urgent")
    return all("17" in (active(name, "badges") or "") for name in ("truck", "new"))


mended = until(lambda: until(lambda: False, 2) or is_mended(), 130)
status = run("issuer status issuer")
done(
    mended or status.returncode != 0,
    f"status exits {status.returncode} with warnings {status.stderr!r}; badges is {active('truck', 'badges')!r} on the truck "
    f"({shown('truck')['classes'].get('badges', {}).get('state')}) and {active('new', 'badges')!r} on a new one, "
    f"whose --max-age exits {run('device status new --max-age 5m').returncode}",
)
