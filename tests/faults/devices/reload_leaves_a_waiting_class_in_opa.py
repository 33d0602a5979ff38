"""A truck has lost its floor, and waits for a heartbeat. A reload drops a class that OPA has loaded. Then the issuer is in reach again.
Right: OPA is given an empty bundle for the dropped class, or `--max-age` fails. With --control a restart drops the class instead.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.opa import DOOR, ROOTS, api, build, is_open, opa
from rigs.reloads import configure, reload
from rigs.services import CONTROL, active, done, get, issuer, must, need, publish, start, status, stop, until
from rigs.verdicts import verdict

link = [issuer()().split()[1]]
publish(build({**DOOR, **ROOTS}), "policy")
publish("north", "maps")
settings = lambda *classes, **more: {"data": "t", "trust": "iss/trust.json", "api": str(api), "class": classes, **more}


def boot(*classes, **more):
    configure("t.toml", **settings(*classes, **more))
    daemon = start("device run --config t.toml")
    need(until(lambda: get(api, "/health")[0] == 200, 30), "the daemon did not start")
    return daemon


must("device init t --trust iss/trust.json")
truck = boot("policy", "maps", link=link)
opa("policy")
need(until(lambda: is_open() and verdict() == 0, 30), "OPA did not load the bundle")
stop(truck)
shutil.rmtree("t.floor")
must("device init --config t.toml")
truck = boot("policy", "maps")
need(status()["classes"]["policy"]["state"] == "waiting", "the truck is not waiting")
if CONTROL:
    stop(truck)
    truck = boot("maps")
reload(truck, "t.toml", **settings("maps"))
reload(truck, "t.toml", **settings("maps", link=link))
publish("south", "maps")
need(until(lambda: active("maps") == b"south", 90), "the truck did not recover")
until(lambda: not is_open(), 30)
opens, code = bool(is_open()), verdict()
done(not opens or code == 2, f"OPA enforces the dropped class: {opens}; --max-age exits with {code}")
