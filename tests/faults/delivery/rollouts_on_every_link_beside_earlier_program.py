"""A beam, a gateway, a budget and a radio each serve a canary, an outsider and a truck of 0.2.0. A mirror serves the first two.
A rewrite is staged and then cancelled by a revocation. Then a step is staged and promoted.
Right: only canaries run a staged bundle, and the revocation costs no truck a tenth of a bundle.
Usage: rollouts_on_every_link_beside_earlier_program.py DRIFTCAST, with DRIFTCAST_8E85C00 set.  Exit 0: right; 1: fault; 2: could not test."""

import json
import os
import time

from rigs import mirrors
from rigs.radios import Medium, daemon, done, fleet, has, must, need, publish, start, until

EARLIER, SIZE = os.environ.get("DRIFTCAST_8E85C00"), 300_000
need(EARLIER, "DRIFTCAST_8E85C00 is needed")
KINDS = {"old": (EARLIER, ""), "outsider": (None, ""), "canary": (None, "--group canary")}
LINKS = {
    "beam": "udp://127.0.0.1:760{}?direction=receive",
    "guest": "udp://127.0.0.1:0?peer=127.0.0.1:7001",
    "budget": "udp://127.0.0.1:0?peer=127.0.0.1:7001&budget=5MB",
    "web": mirrors.LINK + "?poll=1s",
    "radio": None,
}
TRUCKS = {f"{link}-{kind}": (link, kind) for link in LINKS for kind in KINDS if (link, kind) != ("web", "old")}
fleet("--oldest-program 0.2")
general = publish("list", os.urandom(SIZE))
beam = "udp://127.0.0.1:0?direction=send&rate=500kbit" + "".join(f"&peer=127.0.0.1:760{n}" for n in range(len(KINDS)))
start(f"issuer run iss --link=udp://127.0.0.1:7000 --link={beam} --mirror mirror", "iss")
mirrors.serve()
must("device init gateway --trust trust.json")
daemon("gateway", flags="--link=udp://127.0.0.1:0?peer=127.0.0.1:7000 --link=udp://127.0.0.1:7001")
air = Medium("shared", 2_000_000, 1400, overhead=60, loss=0.05)
modems = [air.join("gateway", "gateway.a")]
for name, (link, kind) in TRUCKS.items():
    program, flags = KINDS[kind]
    must(f"device init {name} --trust trust.json", program)
    if LINKS[link]:
        start(f"device run {name} --trust trust.json --link={LINKS[link].format(list(KINDS).index(kind))} {flags}", name, program)
    else:
        daemon(name, flags=flags, program=program)
        modems.append(air.join(name, f"{name}.a"))
air.meet(*modems)


def expect(when, general, staged=None):
    def wrong():
        return [name for name, (_, kind) in TRUCKS.items() if not has(name, "list", (kind == "canary" and staged) or general)]

    if not until(lambda: not wrong(), 300, 0.2):
        done(False, f"{when}, these have the wrong bundle: {wrong()}")


def received():
    """A beam and a radio also bring what a truck does not need, so only the other links are counted."""
    asking = {name: KINDS[kind][0] for name, (link, kind) in TRUCKS.items() if link not in ("beam", "radio")}
    return {name: json.loads(must(f"device status {name} --json", it))["transports"][0]["received_bytes"] for name, it in asking.items()}


expect("at first", general)
rewrite = publish("list", os.urandom(SIZE), "--stage group:canary")
expect("with a staged rewrite", general, rewrite)
time.sleep(20)
expect("once every link has had time to bring it", general, rewrite)
before = received()
general = publish("list", general + os.urandom(200), "--urgent")
expect("after the revocation", general)
time.sleep(2)
costs = {name: count - before[name] for name, count in received().items()}
staged = publish("list", general + os.urandom(3_000), "--stage group:canary")
expect("with a staged step", general, staged)
must("issuer promote iss list")
expect("after the promotion", staged)
done(max(costs.values()) < SIZE / 10, f"the revocation cost these bytes: {costs}")
