"""One address leads to two mirrors that hold polls, and one of them lost the issuer ten minutes ago. For two trucks the balancer picks a
server for each connection, and picks the stale one three times. For two others it picks for each request: their heartbeats come from the
sound server, and their first three polls go to the stale one. One truck of each pair has a budget and `confirm=4m`.
Right: a truck that knows that its server is stale does not sit out a whole poll there, so each has the revocation in under four minutes.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test. `--control` always picks the sound server."""

import subprocess
import time
from collections import defaultdict
from urllib.parse import parse_qs, urlsplit

from rigs.certificates import problems
from rigs.mirrors import FAST_CLOCK
from rigs.web import web
from rigs.wires import BIN, CONTROL, device, done, has, issuer, need, publish, read, start, stop, until

OPTIONS = {"plain": "", "metered": "?budget=5MB&confirm=4m"}
TRUCKS = {f"{way}-{kind}": options for way in ("connection", "request") for kind, options in OPTIONS.items()}
EARLIER = FAST_CLOCK | {"FAKETIME": "-10m", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
connections, polls = defaultdict(list), defaultdict(int)


def rule(request):
    truck, _, path = request.path[1:].partition("/")
    wait = parse_qs(urlsplit(path).query).get("wait")
    if truck.startswith("connection"):
        connections[truck] += [request.client_address] * (request.client_address not in connections[truck])
        is_stale = connections[truck].index(request.client_address) < 3
    else:
        is_stale = path != "heartbeats" and polls[truck] + bool(wait) <= 3
        polls[truck] += bool(wait)
    if is_stale and not CONTROL:
        if wait:
            time.sleep(int(wait[0]))
        request.path = "/old/" + ("heartbeats" if wait else path)
    else:
        request.path = f"/mirror/{path}"


def is_written(folder):
    return len(read(f"{folder}/heartbeats") or b"") > 50 and read(f"{folder}/head")


open("in", "wb").write(b"allow")
for line in "issuer init iss --stamp-bits 8", "issuer publish iss list in":
    need(subprocess.run([BIN, *line.split()], env=EARLIER, capture_output=True).returncode == 0, line)
open("trust.json", "wb").write(read("iss/trust.json"))
daemon = start("issuer run iss --mirror old", env=EARLIER)
need(until(lambda: is_written("old"), 60), "the stale mirror was not written")
stop(daemon), publish("list", b"deny 17", "--urgent"), issuer(more="--mirror mirror")
need(until(lambda: is_written("mirror"), 60), "the sound mirror was not written")
web().rule, began = rule, time.time()
for truck, options in TRUCKS.items():
    device(truck, f"http://127.0.0.1:8080/{truck}{options}")
lacking = lambda: [truck for truck in TRUCKS if not has(truck, "list", b"deny 17")]
until(lambda: not lacking(), 150)
done(not lacking(), f"after {time.time() - began:.0f} s these lack it: { ({truck: problems(truck) for truck in lacking()}) }")
