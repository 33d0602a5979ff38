"""A pilot runs a class's first bundle, and its floor's card fails. Its data is intact. While it is in the workshop the
rollout is halted urgently, and it then gets a new floor and the newest trust file, as the runbook says.

OPA must drop the bundle, or `--max-age` must fail. Instead OPA goes on enforcing it, and all looks well.
`--control` keeps the floor.
"""

import shutil

from rigs.opa import DOOR, ROOTS, api, build, is_open, opa
from rigs.services import CONTROL, active, done, issuer, must, need, publish, start, status, stop, until
from rigs.verdicts import verdict

link = issuer()
publish("north", "maps")
publish(build({**DOOR, **ROOTS}), "policy", "--stage group:pilots")
must("device init t --trust iss/trust.json")
line = f"device run t --trust iss/trust.json --api {api} --group pilots {link()}"
truck = start(line)
opa("policy")
need(until(lambda: is_open() and verdict() == 0, 60), "the pilot did not load the bundle")
stop(truck)
must("issuer rollback iss policy --urgent")
if not CONTROL:
    shutil.rmtree("t.floor")
must("device init t --trust iss/trust.json")
start(line)
need(until(lambda: status()["classes"]["policy"]["state"] == "retired" and active("maps"), 150), "the truck did not recover")
until(lambda: not is_open(), 20)
opens, code = bool(is_open()), verdict()
done(not opens or code == 2, f"OPA enforces the halted bundle: {opens}; --max-age exits with {code}")
