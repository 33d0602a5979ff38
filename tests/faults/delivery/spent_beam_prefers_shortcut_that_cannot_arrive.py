"""A gateway's beam with `budget=1MB` has spent its general bucket, and is off between passes. A revocation adds 150 KB to a list, which no
reserve pays for. A routine release then replaces the list by a compact one of 3 KB, which includes the revocation.
Right: the next pass brings the truck the 3 KB, as it did before 35480b5. With --control the gateway has only ever had the 3 KB release.
V=behind: the 150 KB are a routine release that the budget held back, and the revocation after it has 600 bytes.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.wires import CONTROL, device, done, fleet, has, need, publish, run, status, stop, until

WAIT, BEAM = int(os.environ.get("WAIT", 600)), "udp://127.0.0.1:0?peer=127.0.0.1:7403&direction=send&rate=200kbit&mtu=256&budget=1MB"


def carry(data, flags="", imports=True):
    publish("rev", data, flags + " --allow-shrink")
    if imports:
        run("issuer export iss parcel"), run("device import gw parcel")
    return data


def beam():
    return status("gw")["transports"][0]


fleet()
run("device init gw --trust trust.json"), run("device init truck --trust trust.json")
first = carry(os.urandom(400_000))
run("device import truck parcel")
device("truck", "udp://127.0.0.1:7403?direction=receive")
gateway = device("gw", BEAM)
need(until(lambda: "holding back" in (beam()["problem"] or ""), 120), "the budget holds nothing back")
stop(gateway)
longer = first + os.urandom(150_000)
if os.environ.get("V") == "behind":
    longer = carry(longer, "", not CONTROL) + os.urandom(600)
good = [carry(longer, "--urgent", not CONTROL), carry(os.urandom(3_000))]
device("gw", BEAM)
ok = until(lambda: any(has("truck", "rev", it) for it in good), WAIT)
done(ok, f"the truck {'has' if ok else 'lacks'} the revocation; the pass sent {beam()['sent_bytes']} bytes; {status('truck')['classes']['rev']['progress']}; {beam()['problem']}")
