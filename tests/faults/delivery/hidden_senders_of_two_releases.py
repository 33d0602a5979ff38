"""Four holders along a road cannot hear each other. Each has a truck of its own, and one more stands between each two.
The first two holders run today's program and the others 0.2.0, and the trucks run both.
Right: every truck gets the bundle.
Usage: hidden_senders_of_two_releases.py DRIFTCAST, with DRIFTCAST_8E85C00 set.  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.radios import Medium, daemon, done, fleet, has, must, need, now, publish, until

EARLIER = os.environ.get("DRIFTCAST_8E85C00")
need(EARLIER, "DRIFTCAST_8E85C00 is needed")
HOLDERS = ["new-a", "new-b", "old-c", "old-d"]
TRUCKS = {"old-1": [0], "new-2": [0, 1], "new-3": [1], "old-4": [1, 2], "new-5": [2], "new-6": [2, 3], "old-7": [3]}
fleet()
bundle = publish("maps", os.urandom(300_000), "--urgent")
must("issuer export iss parcel")
air, modems = Medium("shared", 500_000, 1400, overhead=60, loss=0.1), {}
for name in [*HOLDERS, *TRUCKS]:
    program = EARLIER if name.startswith("old") else None
    must(f"device init {name} --trust trust.json", program)
    if name in HOLDERS:
        must(f"device import {name} parcel", program)
    daemon(name, program=program)
    modems[name] = air.join(name, f"{name}.a")
for truck, places in TRUCKS.items():
    [air.meet(modems[truck], modems[HOLDERS[place]]) for place in places]
began, took = now(), {}


def all_have_it():
    took.update({truck: round(now() - began) for truck in TRUCKS if truck not in took and has(truck, "maps", bundle)})
    return len(took) == len(TRUCKS)


done(until(all_have_it, 300, 0.5), f"{len(took)} of {len(TRUCKS)} trucks have the bundle, after these seconds: {took}")
