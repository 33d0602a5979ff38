"""Three trucks get the same random changes of classes, groups, checks and hooks, among releases, stages and retirements. One is
reloaded, one is restarted, and one has no daemon and imports with its config. Each change comes while checks and hooks are held up.
Right: all three end each round with the same bundles, and both daemons with the same states, hooks and verdict.
With --control the first truck is restarted too.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import random
import time

from rigs.reloads import configure, reload
from rigs.services import CONTROL, active, done, issuer, must, need, publish, read, run, start, status, stop, until, write

CLASSES, DAEMONS = ("a", "b", "c"), ("reloaded", "restarted")
rng, link = random.Random(int(os.environ.get("SEED", "1"))), issuer()
links = {name: [link().split()[1]] for name in (*DAEMONS, "carried")}
gate = "#!/bin/sh\nuntil test -e open; do sleep 0.1; done\n"
write("check", gate + 'grep -q "$1"\n', 0o755)
write("hook", gate + 'echo "$2 $(cat "$DRIFTCAST_FILE")" >$1.$DRIFTCAST_CLASS.loaded\n', 0o755)


def some(items, share):
    return [item for item in items if rng.random() < share]


def draw():
    classes = some(CLASSES, 0.8) or ["a"]
    words = [{cls: rng.choice("xy") for cls in some(classes, 0.7)} for _ in ("check", "hook")]
    return classes, some(["pilots"], 0.5), *words


def settings(name, classes, groups, checks, hooks):
    checks = [f"{cls}=./check {word}" for cls, word in checks.items()]
    hooks = [f"{cls}=./hook {name} {word}" for cls, word in hooks.items()]
    return {"data": name, "trust": "iss/trust.json", "link": links[name], "class": classes, "group": groups, "check": checks, "hook": hooks}


def boot(name):
    daemon = start(f"device run --config {name}.toml")
    need(until(lambda: status(name)["daemon"] == "running", 60), "a daemon did not start")
    return daemon


def bundles(name):
    return [active(cls, name) for cls in CLASSES]


def view(name):
    found = status(name)
    states = {cls: (it["state"], it["version"], it["newest_version"]) for cls, it in found["classes"].items()}
    hooks = {cls: (it["state"], read(f"{name}.{cls}.loaded")) for cls, it in found["hooks"].items() if active(cls, name)}
    return bundles(name), states, hooks, run(f"device status {name} --max-age 1h").returncode


def is_alike():
    first, second = map(view, DAEMONS)
    is_settled = all(state != "fetching" for state, *_ in first[1].values()) and all(it[0] == "succeeded" for it in first[2].values())
    return is_settled and first == second and first[0] == bundles("carried")


config = draw()
for name in links:
    configure(f"{name}.toml", **settings(name, *config))
    must(f"device init --config {name}.toml")
daemons = {name: boot(name) for name in DAEMONS}
for turn in range(15):
    # Only a check can hold a bundle up. Without one, it would become active under the old config on the daemons alone.
    for cls in some(config[2], 0.8):
        publish(f"{turn} {rng.choice(['x', 'y', 'x y'])}", cls)
    time.sleep(1.5)
    config = draw()
    for name in links:
        configure(f"{name}.toml", **settings(name, *config))
        if name == "reloaded" and not CONTROL:
            reload(daemons[name], f"{name}.toml", **settings(name, *config))
        elif name in daemons:
            stop(daemons[name])
            daemons[name] = boot(name)
    write("open", "")
    for has_more in (True, False):
        must("issuer export iss parcel"), run("device import --config carried.toml parcel")
        if not until(is_alike, 60):
            done(False, f"in round {turn}, with {config}: {[view(name) for name in DAEMONS]}, and by parcel {bundles('carried')}")
        for cls in some(CLASSES, 0.4 * has_more):
            flags = rng.choice(["", "--urgent", "--stage group:pilots", None])
            run(f"issuer retire iss {cls}") if flags is None else publish(f"{turn} x y, later", cls, flags)
    os.remove("open")
done(True, "the trucks agreed in every round")
