"""An issuer beams 50 classes of 100 bytes and one of 200 KB at 4 kbit/s, which gives its beam a fountain. This program and 0.2.0 both listen.
Right: both have everything within ten minutes, and 0.2.0 finds no frame malformed and asks for no upgrade.
Usage: earlier_program_listens_beside_a_fountain.py DRIFTCAST, with DRIFTCAST_8E85C00 set.  Exit 0: right; 1: fault; 2: could not test."""

import os
import socket
import time

from rigs import wires
from rigs.wires import device, done, fleet, has, issuer, need, publish, status

FOUNTAIN_PARTS = (0x08, 0x09)
THIS, EARLIER = wires.BIN, os.environ.get("DRIFTCAST_8E85C00", "")
need(os.path.isfile(EARLIER), "DRIFTCAST_8E85C00 must name the earlier program")
fleet("--oldest-program 0.2")
bundles = {f"zone{n}": os.urandom(100) for n in range(50)}
for name, data in bundles.items():
    publish(name, data)
publish("maps", os.urandom(200_000))
air = socket.socket(type=socket.SOCK_DGRAM)
air.bind(("127.0.0.1", 7500))
air.settimeout(60)
device("new", "udp://127.0.0.1:7600?direction=receive")
wires.BIN = EARLIER
device("old", "udp://127.0.0.1:7601?direction=receive")
wires.BIN = THIS
issuer("udp://127.0.0.1:0?peer=127.0.0.1:7500&direction=send&rate=4kbit&mtu=256")
wires.BIN = EARLIER
lacking = lambda: [sum(not has(name, *it) for it in bundles.items()) for name in ("new", "old")]
began = time.time()
while any(lacking()) and time.time() < began + 600:
    frame = air.recv(65536)
    # The new listener hears only the fountain, which shows that there is one.
    for port in (7600, 7601) if frame[0] in FOUNTAIN_PARTS else (7601,):
        air.sendto(frame, ("127.0.0.1", port))
old = status("old")
malformed, upgrade = old["counters"]["refused"]["malformed"], old["needs_upgrade"]
done(
    not (any(lacking()) or malformed or upgrade),
    f"after {time.time() - began:.0f} s they lack {lacking()} classes; malformed: {malformed}; needs_upgrade: {upgrade}",
)
