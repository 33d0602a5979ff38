"""A truck has dropped a class, and keeps that class's hook in its config, as it must for the hook to be told. Later it loses DATA.
Right: the same config starts, and the truck fetches its other class again. With --control the class was never dropped.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.reloads import configure, reload
from rigs.services import CONTROL, active, done, issuer, must, need, publish, read, start, stop, until
from rigs.verdicts import verdict

link = [issuer()().split()[1]]
settings = lambda *classes: {"data": "t", "trust": "iss/trust.json", "link": link, "hook": ["maps=true"], "class": classes}
publish("deny 17")
publish("north", "maps")
configure("t.toml", **settings("rev", "maps"))
must("device init --config t.toml")
truck = start("device run --config t.toml")
need(until(lambda: verdict() == 0, 30), "no bundles")
reload(truck, "t.toml", **settings("rev", *["maps"] * CONTROL))
need(until(lambda: verdict() == 0, 30), "the reload left a fault")
stop(truck)
must("device check --config t.toml")
shutil.rmtree("t")
truck = start("device run --config t.toml")
until(lambda: active() or truck.poll() is not None, 60)
done(active(), f"the bundle is {active()}, and the daemon's exit status is {truck.poll()}: {read('log').decode().splitlines()[-1]}")
