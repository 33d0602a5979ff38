"""The API moves to another port, and OPA's config is forgotten. A class that OPA has loaded is then retired urgently.
Right: `--max-age` fails for as long as OPA enforces it. With --control an urgent version comes instead of the retirement.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.opa import DOOR, ROOTS, api, build, is_open, opa
from rigs.services import CONTROL, active, done, issuer, must, need, port, publish, start, stop, until
from rigs.verdicts import verdict

link = issuer()
old, new = build({**DOOR, **ROOTS}), build({**DOOR, **ROOTS, "data.json": '{"permits": []}'})
must("device init t --trust iss/trust.json")
publish(old, "policy")
publish("north", "maps")
truck = start(f"device run t --trust iss/trust.json --api {api} {link()}")
opa("policy")
need(until(lambda: is_open() and verdict() == 0, 30), "OPA did not load the bundle")
time.sleep(3)
stop(truck)
start(f"device run t --trust iss/trust.json --api {port()} {link()}")
publish(new, "policy", "--urgent") if CONTROL else must("issuer retire iss policy --urgent")
need(until(lambda: active("policy") != old, 30), "the truck did not hear")
time.sleep(170)
opens, code = bool(is_open()), verdict()
done(not opens or code == 2, f"170 s later, OPA enforces the revoked bundle: {opens}; --max-age exits with {code}")
