"""A pilot's hook has loaded a class's first bundle. The truck loses both DATA and its floor, the rollout is halted, and the
truck is enrolled again with a trust file from before the rollout.

The hook must be told of the removal. But the truck looks like one that was away. `--control` gives the newest trust file.
"""

import shutil

from rigs.services import CONTROL, done, issuer, must, need, publish, read, start, stop, until

line = f"device run t --trust own.json --group pilots {issuer()()}", "--hook=rev=sh -c 'cat t/active/rev >loaded; true'"
shutil.copy("iss/trust.json", "own.json")
must("device init t --trust own.json")
truck = start(*line)
publish("first", flags="--stage group:pilots")
need(until(lambda: read("loaded"), 60), "the hook did not run")
stop(truck)
shutil.rmtree("t"), shutil.rmtree("t.floor")
must("issuer rollback iss rev")
if CONTROL:
    shutil.copy("iss/trust.json", "own.json")
must("device init t --trust own.json")
start(*line)
done(until(lambda: not read("loaded"), 20), f"after the halt, the hook's program has {read('loaded')}")
