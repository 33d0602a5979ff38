"""A pilot's hook has loaded a class's first bundle. The truck loses both DATA and its floor, and the rollout is halted.
Right: the hook is told of the removal. With --control the floor stays.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.services import CONTROL, done, issuer, must, need, publish, read, start, stop, until

line = f"device run t --trust iss/trust.json --group pilots {issuer()()}", "--hook=rev=sh -c 'cat t/active/rev >loaded; true'"
must("device init t --trust iss/trust.json")
truck = start(*line)
publish("first", flags="--stage group:pilots")
need(until(lambda: read("loaded"), 60), "the hook did not run")
stop(truck)
for folder in ["t"] if CONTROL else ["t", "t.floor"]:
    shutil.rmtree(folder)
must("issuer rollback iss rev"), must("device init t --trust iss/trust.json")
start(*line)
done(until(lambda: not read("loaded"), 20), f"after the halt, the hook's program has {read('loaded')}")
