"""A delegate of 0.2.0 rolls back with `--urgent`, which gives the release an urgent version that no release has. It is then upgraded.

Right: a truck takes that rollback and each release after it, and `rollback` names it by its version in the log.
With --control the delegate is never upgraded."""

import json

from rigs.bucket import CONTROL, active, done, must, need, publish, run
from rigs.conflicts import carry, delegate
from rigs.rollbacks import issuers_run_earlier

upgrade = issuers_run_earlier()
must("issuer init A --stamp-bits 8"), delegate("D"), must("device init truck --trust trust.json")
good, bad = publish("D", "good", "--urgent")["version"], publish("D", "bad")["version"]
carry("D", "truck")
back = json.loads(must(f"issuer rollback D rev {good} --urgent --json").stdout)
need(not back["urgent"], "the rollback has its own urgent version")
CONTROL or upgrade()

carry("D", "truck")
seen = [active("truck")]
refusal = run(f"issuer rollback D rev {bad}").stderr
for bundle, flags in (("routine", ""), ("deny 17", "--urgent")):
    publish("D", bundle, flags), carry("D", "truck"), seen.append(active("truck"))
is_right = seen == [b"good", b"routine", b"deny 17"] and f"--undo {back['version']}" in refusal
done(is_right and not run("issuer status D").returncode, f"the truck ran {seen}; {refusal.strip()}")
