"""A small wrong change is undone with an urgent release. A holder that never had the wrong version activates that from its statement
alone, and its contact ends. It then meets a truck that runs the wrong version. The holder has the whole checkpoint of the right bundle,
and so has the truck, but the truck asks only for the two steps in between, which the holder never needed.
Right (D11, B5): a holder with room brings a neighbour to its active version. With --control the holder's first contact lasts longer.
Usage: holder_of_a_rollback_cannot_pass_it_on.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import select
import time

from rigs.beams import connect, modem
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, status, stop, until

RADIO, GOOD = "multicast://239.1.1.1:7400?interface=lo", os.urandom(50_000)
WAIT_S = int(os.environ.get("WAIT_S", "45"))
fleet()
publish("rev", GOOD)
run("issuer export iss parcel")
for name in "holder", "truck":
    run(f"device init {name} --trust trust.json")
    run(f"device import {name} parcel")
publish("rev", GOOD[:-600])
run("issuer export iss parcel")
run("device import truck parcel")
version = int(publish("rev", GOOD, "--urgent").split()[3].strip(","))
daemons = [issuer(modem("iss")), device("holder", modem("holder"))]
ends = [connect(name, "kind=wire&mtu=256&rate=64kbit") for name in ("iss", "holder")]
[end.send(b"credit 1") for end in ends]
began = time.time()
while status("holder")["classes"]["rev"]["newest_version"] != version or (CONTROL and time.time() < began + 10):
    need(time.time() < began + 60, "the release did not arrive")
    for end in select.select(ends, [], [], 0.1)[0]:
        ends[1 - ends.index(end)].send(end.recv(70000))
        time.sleep(0.1)
        end.send(b"credit 1")
[end.close() for end in ends]
need(until(lambda: status("holder")["classes"]["rev"]["version"] == version, 20), "the holder did not activate the release")
[stop(daemon) for daemon in daemons]
device("holder", RADIO)
device("truck", RADIO)
ok = until(lambda: has("truck", "rev", GOOD), WAIT_S)
states = {name: status(name)["classes"]["rev"]["state"] for name in ("holder", "truck")}
done(ok, f"the truck {'has' if ok else 'lacks'} the urgent release after up to {WAIT_S} s beside its holder: {states}")
