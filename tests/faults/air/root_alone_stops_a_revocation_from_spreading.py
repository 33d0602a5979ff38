"""A holder has a revocation active, and a truck beside it lacks that. The keys are then rotated as a matter of routine. A passer-by
has had the issuer's link for so short a time that it got the new root, and none of the releases that were signed again. It gives that
root to both, and from then on the holder offers the revocation to nobody, by radio or by parcel. All three show `current`.
Right (D11, B5, H8): the truck gets the revocation from the holder. With --control the passer-by has not met the issuer.
Usage: root_alone_stops_a_revocation_from_spreading.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import select
import time

from rigs.beams import connect, modem
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, status, stop, until

RADIO, OLD, NEW = "multicast://239.1.1.1:7400?interface=lo", b"allow everyone\n", b"deny driver 7 now\n"
WAIT_S = int(os.environ.get("WAIT_S", "45"))
fleet()
publish("rev", OLD)
run("issuer export iss parcel")
for name in "holder", "truck", "passer":
    run(f"device init {name} --trust trust.json")
    run(f"device import {name} parcel")
publish("rev", NEW, "--urgent")
run("issuer export iss parcel")
run("device import holder parcel")
run("issuer rotate iss")
if not CONTROL:
    daemons = [issuer(modem("iss")), device("passer", modem("passer"))]
    ends = [connect(name, "kind=wire&mtu=256&rate=64kbit") for name in ("iss", "passer")]
    [end.send(b"credit 1") for end in ends]
    began = time.time()
    while status("passer")["epoch"] < 2:
        need(time.time() < began + 60, "the root did not arrive")
        for end in select.select(ends, [], [], 0.1)[0]:
            ends[1 - ends.index(end)].send(end.recv(70000))
            time.sleep(0.1)
            end.send(b"credit 1")
    [end.close() for end in ends]
    need(status("passer")["classes"]["rev"]["state"] == "current" and has("passer", "rev", OLD), "the contact was too long")
    [stop(daemon) for daemon in daemons]
device("passer", RADIO)
device("holder", RADIO)
need(CONTROL or until(lambda: status("holder")["epoch"] == 2, 30), "the holder did not hear the root")
device("truck", RADIO)
ok = until(lambda: has("truck", "rev", NEW), WAIT_S)
state = status("truck")["classes"]["rev"]["state"]
done(ok, f"the truck {'has' if ok else 'lacks'} the revocation after up to {WAIT_S} s beside its holder, and shows {state}")
