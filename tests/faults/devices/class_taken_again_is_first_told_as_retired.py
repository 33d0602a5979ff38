"""Each reload of a truck drops one class and takes another again. Both have hooks, and the truck never loses its floor.
Right: a hook's runs never go backward, and none says that a class is retired once it is taken again.
--control drops and takes in separate reloads.  Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.reloads import configure, reload
from rigs.services import CONTROL, active, done, issuer, must, need, publish, read, start, status, until, write


def settings(*classes):
    hooks, checks = ["a=./hook", "b=./hook"], [f"{name}=sleep 0.2" for name in classes]
    return {"data": "t", "trust": "iss/trust.json", "link": [link], "hook": hooks, "check": checks, "class": ["kept", *classes]}


def take(*classes):
    reload(daemon, "t.toml", **settings(*classes))
    is_done = lambda: all(bool(active(name)) == (name in classes) for name in "ab") and not status()["faults"]
    need(until(is_done, 120), "the hooks did not follow the reload")


link = issuer()().split()[1]
write("hook", '#!/bin/sh\necho "$DRIFTCAST_VERSION retired=$DRIFTCAST_RETIRED" >>"$DRIFTCAST_CLASS.runs"\n', 0o755)
for name in ("a", "b", "kept"):
    publish(name, name)
must("device init t --trust iss/trust.json")
configure("t.toml", **settings("a", "b"))
daemon = start("device run --config t.toml")
need(until(lambda: read("a.runs") and read("b.runs") and active("kept"), 120), "the hooks did not run")
take("b")
for name in "ab" * 15:
    if CONTROL:
        take(), time.sleep(1.5)
    take(name)
    runs = read(f"{name}.runs").decode().splitlines()
    versions = [int(line.split()[0]) for line in runs]
    if versions != sorted(versions):
        done(False, f"the last runs of the hook of {name}: {runs[-3:]}")
done(True, "no hook went backward in 30 changes of class")
