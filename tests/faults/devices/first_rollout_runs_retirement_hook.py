"""A class's first bundle is staged for pilots, widened, and halted. Between the steps, both trucks are killed and lose DATA.
Right: the hook of the truck outside every stage never runs, and the pilot's is told of the halt. With --control nothing is lost.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import shutil
import time

from rigs.services import CONTROL, done, issuer, must, need, read, start, status, until, write

link = issuer()
write("hook", '#!/bin/sh\necho "retired=$DRIFTCAST_RETIRED" >>$1.runs\n', 0o755)
write("in", "first")
trucks = ("pilot", "other")
for name in trucks:
    must(f"device init {name} --trust iss/trust.json")
for step in ("publish iss rev in --stage group:pilot", "promote iss rev --stage group:north", "rollback iss rev"):
    version = json.loads(must(f"issuer {step} --json").stdout)["version"]
    daemons = [start(f"device run {name} --trust iss/trust.json --group {name} {link()}", f"--hook=rev=./hook {name}") for name in trucks]
    need(until(lambda: all(read(f"{name}/settings.json") for name in trucks), 60), "a truck did not start")

    def has_step(name, version=version):
        found = status(name)["classes"].get("rev", {})
        known = max(found.get("newest_version") or 0, found.get("rollout", {}).get("version", 0))
        return known >= version and found["state"] not in ("fetching", "recovering")

    need(until(lambda: all(map(has_step, trucks)), 60), f"no truck heard of: {step}")
    last = b"retired=1\n" if step.startswith("rollback") else b"retired=\n"
    is_told = until(lambda last=last: (read("pilot.runs") or b"").endswith(last), 30)
    time.sleep(2)
    if read("other.runs") or not is_told:
        break
    for name, daemon in zip(trucks, daemons):
        daemon.kill(), daemon.wait()
        if not CONTROL:
            shutil.rmtree(name)
done(is_told and not read("other.runs"), f"after `{step}`, the hooks ran with {read('pilot.runs')} and {read('other.runs')}")
