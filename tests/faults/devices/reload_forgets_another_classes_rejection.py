"""A check that takes 8 s has rejected a version of `policy`. A reload adds a check for `maps`, and leaves that of `policy` alone.
Right: `policy` stays rejected, so `--max-age` goes on failing, also if the daemon is then killed. With --control the reload changes nothing.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.reloads import configure, reload
from rigs.services import CONTROL, active, done, issuer, must, need, publish, start, status, until
from rigs.verdicts import verdict

settings = {"data": "t", "trust": "iss/trust.json", "link": [issuer()().split()[1]]}
checks = ["policy=sh -c 'grep -q good || { sleep 8; false; }'"]
state = lambda: status()["classes"]["policy"]["state"]
publish("good", "policy")
publish("north", "maps")
configure("t.toml", **settings, check=checks)
must("device init --config t.toml")
truck = start("device run --config t.toml")
need(until(lambda: active("policy") and active("maps"), 30), "no bundles")
publish("bad!", "policy")
need(until(lambda: state() == "rejected", 60) and verdict() == 2, "nothing was rejected")
reload(truck, "t.toml", **settings, check=checks + ["maps=true"] * (not CONTROL))
time.sleep(1)
running = state(), verdict()
truck.kill()
truck.wait()
killed = state(), verdict()
done(running[1] == killed[1] == 2, f"the state and the exit status of --max-age are {running} after the reload, and {killed} after a kill")
