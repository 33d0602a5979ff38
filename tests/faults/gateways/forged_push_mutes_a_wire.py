"""Somebody who hears nothing sends a gateway twenty datagrams of 10 bytes a second, under the issuer's address. Each claims to be the
first of a push's two frames. A revocation of 5 kB is published.
Right: the gateway fetches it, and its truck has it within a minute. In the control the datagrams are other junk.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import threading
import time

from rigs.gateways import Nat
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

WAIT_S = int(os.environ.get("WAIT", "60"))
NEW, JUNK = os.urandom(5_000), (b"\xfe" if CONTROL else b"\xf5") + bytes(8) + b"\x02"


def forge():
    while True:
        path.inside.sendto(JUNK, path.truck)
        time.sleep(0.05)


fleet()
publish("rev", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
path = Nat(7403, 7400)
device("gw", "udp://127.0.0.1:7402?rate=50Mbit", "udp://127.0.0.1:0?peer=127.0.0.1:7403")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the truck got nothing")
threading.Thread(target=forge, daemon=True).start()
time.sleep(6)
publish("rev", NEW, "--urgent")
arrived = until(lambda: has("truck", "rev", NEW), WAIT_S)
seen = status("gw")
done(
    arrived,
    f"the revocation {'arrived' if arrived else f'had not arrived after {WAIT_S} s'}; the gateway's progress: "
    f"{seen['classes']['rev']['progress']}; its link's problem: {seen['transports'][1]['problem']}",
)
