"""A truck without a budget spends 200 s in turn with each of three gateways, whose `budget=1MB` is spent on ordinary data. A revocation adds 115 KB.
Each gateway's reserve then holds 105 KB. Right: it arrives within ten minutes. With --control it adds 60 KB.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.wires import CONTROL, device, done, fleet, has, need, publish, run, status, stop, until

WAIT, PORTS = int(os.environ.get("WAIT", 600)), [7401, 7402, 7403]
fleet()
first = os.urandom(20_000)
publish("rev", first)
run("device init truck --trust trust.json"), run("issuer export iss parcel"), run("device import truck parcel")
publish("maps", os.urandom(2_000_000))
run("issuer export iss parcel")
for port in PORTS:
    device(f"gw{port}", f"udp://127.0.0.1:{port}?budget=1MB"), run(f"device import gw{port} parcel")
truck = device("truck", "udp://127.0.0.1:0?" + "&".join(f"peer=127.0.0.1:{port}" for port in PORTS))
need(until(lambda: all("holding back" in (status(f"gw{p}")["transports"][0]["problem"] or "") for p in PORTS), 90), "not spent")
stop(truck)
revoked = first + os.urandom(60_000 if CONTROL else 115_000)
publish("rev", revoked, "--urgent"), run("issuer export iss parcel")
[run(f"device import gw{port} parcel") for port in PORTS]
began = time.time()
for port in PORTS:
    truck = device("truck", f"udp://127.0.0.1:0?peer=127.0.0.1:{port}")
    if (ok := until(lambda: has("truck", "rev", revoked), WAIT / 3)) or port == PORTS[-1]:
        break
    stop(truck)
done(ok, f"after {time.time() - began:.0f} s the truck {'has' if ok else 'lacks'} the revocation; {status('truck')['classes']['rev']['progress']}")
