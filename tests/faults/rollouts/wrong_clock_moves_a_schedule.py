"""A truck with no link activates a scheduled release on its date and no earlier, whatever its clock says, across a restart too.

So does a truck of 0.2.0 that is upgraded at that restart. The issuer signs the plain release once it is back.
"""

import json
import time

from rigs.rollouts import (
    CONTROL,
    clock,
    come_to,
    done,
    earlier,
    fleet,
    holds_scheduled,
    issuer,
    not_before,
    publish,
    run,
    runs,
    stop,
    truck,
    until,
)

clocks = {name: clock(0 if CONTROL else error_s) for name, error_s in dict(right=0, ahead=90, fast=172_800, slow=-172_800, old=172_800).items()}
programs = {"old": earlier("DRIFTCAST_8E85C00")}
office, trucks = fleet(), [truck(name, program=programs.get(name), **variables) for name, variables in clocks.items()]
names, early = list(clocks), set()
if not come_to("general", *names):
    done(False, f"the general bundle did not arrive: {runs(*names)}")
date = int(time.time()) + 20
publish("iss", "policy", "scheduled", not_before(date))
until(lambda: all(holds_scheduled(name) or runs(name) == ["scheduled"] for name in clocks), 120)
stop(office)
for daemon, (name, variables) in zip(trucks, clocks.items()):
    stop(daemon), truck(name, **variables)


def all_run_it():
    running = {name for name in names if runs(name) == ["scheduled"]}
    early.update(running if time.time() < date else ())
    return running >= set(clocks)


is_reached = until(all_run_it, 120)
issuer()
has_plain = until(lambda: "rollout" not in json.loads(run("issuer log iss --json").stdout.splitlines()[-1]), 180)
done(is_reached and has_plain and not early, f"early: {sorted(early)}; all came without a link: {is_reached}; the plain release is signed: {has_plain}")
