"""Right: SIGHUP changes a device's links, classes, checks and hooks, and bad settings change nothing. The API serves the bundle throughout,
a hook that stays is not run again, and status keeps the time of the activation, also after a rotation and a restart.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import socket
import threading
import time

from rigs.reloads import configure, expect, hang_up, reload
from rigs.services import active, done, get, issuer, metric, must, need, port, publish, read, start, status, stop, until


def tell(cls):
    return f"{cls}=sh -c 'echo run$DRIFTCAST_RETIRED >>{cls}.told'"


def watch():
    while not has_ended.wait(0.005):
        answers.append(get(api, "/bundles/rev")[0])


def since():
    return status()["classes"]["rev"]["active_since_unix_s"]


link, api, answers, has_ended = issuer(), port(), [], threading.Event()
publish("allow 17"), publish("map 1", "maps")
now = dict(data="t", trust="iss/trust.json", api=api, link=[link().split()[1]], check=["rev=sleep 2"], **{"class": ["rev"]})
configure("t.toml", **now), must("device init --config t.toml")
began = time.time()
daemon = start("device run --config t.toml")
need(until(lambda: get(api, "/bundles/rev")[0] == 200, 60), "no delivery")
first = since()
expect(began + 2 <= first <= time.time(), f"the bundle is said to be active {first - began} s after a start with a check of 2 s")
threading.Thread(target=watch, daemon=True).start()

now.update({"class": ["rev", "maps"], "hook": [tell("rev"), tell("maps")], "check": ["maps=false"]})
reload(daemon, "t.toml", **now)
expect(until(lambda: status()["classes"]["maps"]["state"] == "rejected", 60) and not active("maps"), "a new class escaped its new check")
reload(daemon, "t.toml", **(now := now | {"check": ["maps=true"]}))
expect(until(lambda: read("maps.told") == b"run\n", 20) and active("maps") == b"map 1", "the mended check or the new hook was not run")
reload(daemon, "t.toml", **now | {"class": ["rev"], "check": []})
expect(until(lambda: read("maps.told") == b"run\nrun1\n" and not active("maps"), 60), "a dropped class stays, or its hook was not told")
reload(daemon, "t.toml", **now)
expect(until(lambda: active("maps") == b"map 1", 60), "a class that is taken again does not come back")
expect(read("rev.told") == b"run\n" and since() == first, f"the class that stayed was disturbed: {read('rev.told')}")

taken = socket.socket(type=socket.SOCK_DGRAM)
taken.bind(("127.0.0.1", 0))
for cause, bad in {
    "unknown key": {"lnk": []},
    "another program has port": {"link": [f"udp://127.0.0.1:{taken.getsockname()[1]}"]},
    "cannot run": {"hook": ["maps=/no/such/program"]},
    "only a restart": {"api": port()},
    "trust file": {"trust": "absent"},
}.items():
    configure("t.toml", **now | {"class": ["maps"]} | bad)
    expect(cause in hang_up(daemon), f"{bad} was not refused")
    expect(until(lambda cause=cause: cause in (status()["refused_reload"] or ""), 10) and metric(api, "reload_refused"), f"no sign of {bad}")
    publish(cause)
    expect(until(lambda cause=cause: active() == cause.encode(), 60), f"the old settings do not work after {bad}")

reload(daemon, "t.toml", **now | {"link": [], "hook": []})
publish("deny 17", flags="--urgent"), time.sleep(2)
shown, told = status(), read("rev.told")
expect(active() != b"deny 17" and not any(shown[it] for it in ("transports", "links", "hooks", "refused_reload")), f"something is left: {shown}")
reload(daemon, "t.toml", **now | {"hook": []})
expect(until(lambda: active() == b"deny 17", 60), "the new link brings nothing")
has_ended.set(), time.sleep(1)
expect(set(answers) == {200} and read("rev.told") == told, f"the API answered {set(answers)}, or a removed hook ran")

first = since()
publish("deny 17")
expect(until(lambda: since() > first, 60), "a new decision for the same bytes keeps the old time")
last = since()
must("issuer rotate iss")
need(until(lambda: status()["classes"]["rev"]["version"] >> 40 == 2, 60), "no repeat")
stop(daemon)
stopped, daemon = since(), start("device run --config t.toml")
need(until(lambda: status()["daemon"] == "running", 60), "no restart")
done(first < last == stopped == since(), f"{len(answers)} answers had the bundle; it is active since {last}, {stopped} and {since()}")
