"""A truck on a static mirror has spent its routine budget, so its polls are minutes apart. The keys are rotated twice.

After the first root it has no heartbeat, so it spends each turn on `heartbeats`. Those are of the second root, which only
`head` names. It refuses them, and asks for them again at the next turn. It is right to have a small revocation in ten minutes.
The truck's clock runs 40 times as fast. `--control` leaves the rotations out.
"""

import os
import time

from rigs.mirrors import FAST_CLOCK, LINK, SPEED, paused
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, read, run, until

server = web()
fleet(), publish("list", b"allow"), issuer("udp://127.0.0.1:7400", more="--mirror mirror")
truck = device("truck", LINK + "?budget=500kB", env=FAST_CLOCK)
need(until(lambda: has("truck", "list", b"allow"), 60), "the first version did not come")
for _ in range(8):
    with paused(truck):
        publish("maps", os.urandom(60_000))
    time.sleep(3)
need(b"holding back" in run("device status truck").encode(), "the budget is not spent")


def polls_within(seconds):
    before = len(server.asked)
    return until(lambda: len(server.asked) > before, seconds / SPEED)


need(not all(polls_within(200) for _ in range(60)), "its polls do not use up the budget's upkeep")

if not CONTROL:
    with paused(truck):
        run("issuer rotate iss")
    need(until(lambda: b"those of epoch 2" in read("truck.log"), 60), "the truck did not get the first root")
with paused(truck):
    CONTROL or run("issuer rotate iss")
    publish("list", b"deny 17", "--urgent")
    began, before = time.time(), len(server.asked)
until(lambda: has("truck", "list", b"deny 17"), 1800 / SPEED)
minutes, asked = (time.time() - began) * SPEED / 60, [path.partition("?")[0].split("/")[2] for path in server.asked[before:]]
done(minutes <= 10, f"the truck was without the revocation for {minutes:.0f} minutes, and asked for {asked}")
