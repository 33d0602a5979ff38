"""A release that a thief has scheduled never becomes active on a truck that has heard that his key is revoked."""

import time

from rigs.rollouts import CONTROL, clock, done, fleet, holds_scheduled, key, must, need, not_before, publish, run, runs, stop

stop(fleet())
must(f"issuer join thief --trust trust.json --key {key('iss', 'release')} --key {key('iss', 'heartbeat')}")
publish("thief", "policy", "general", "--urgent"), publish("thief", "policy", "the thief's", not_before(time.time() + 86_400))
must("issuer export thief loot"), must("issuer revoke iss"), must("issuer export iss root")
later = clock(2 * 86_400)
must("issuer export iss time", **later), must("issuer export thief late-loot", **later)
for name, parcels in (("warned", ["loot"] * (not CONTROL) + ["root"]), ("unwarned", ["loot"])):
    must(f"device init {name} --trust trust.json --floor {name}.floor")
    for parcel in parcels:
        run(f"device import {name} {parcel} --floor {name}.floor")
        need(parcel != "loot" or holds_scheduled(name), "the thief's schedule did not arrive")
    run(f"device import {name} late-loot --floor {name}.floor", **later)
need(runs("unwarned") == ["the thief's"], "the thief's bundle does not become active at all")
active = runs("warned")
run("device import warned time --floor warned.floor", **later)
done(active + runs("warned") == ["general"] * 2, f"after the date the truck ran {active + runs('warned')}")
