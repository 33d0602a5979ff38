"""A class is wound up in the natural order: OPA is restarted without it, and the issuer then retires it.

`--max-age` must pass again, at the latest once the operator has done what it says. Instead it fails for good, and says
only to restart OPA without that bundle, which changes nothing. `--control` retires the class first.
"""

import time

from rigs.opa import DOOR, ROOTS, api, build, is_open, opa
from rigs.services import CONTROL, active, done, issuer, must, need, publish, run, start, stop, until
from rigs.verdicts import verdict

link = issuer()
publish(build({**DOOR, **ROOTS}), "policy")
publish(build({".manifest": '{"roots": ["maps"]}', "data.json": '{"maps": 1}'}), "maps")
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json --api {api} {link()}")
running = opa("policy", "maps")
need(until(lambda: is_open() and verdict() == 0, 60), "OPA did not load the bundle")
time.sleep(3)
if not CONTROL:
    stop(running)
    running = opa("maps")
must("issuer retire iss policy")
need(until(lambda: not active("policy") and not is_open(), 30), "the truck did not hear")
time.sleep(3)
stop(running), opa("maps")
said = lambda: run("device status t --max-age 1h")
is_right = until(lambda: time.sleep(1) or said().ok or "@seen" in said().stderr, 240)
done(is_right, f"with OPA restarted without the class, --max-age exits with {verdict()}: {said().last}")
