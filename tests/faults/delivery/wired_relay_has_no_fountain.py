"""An issuer with no beam feeds a gateway by wire, and that a keyless relay, which beams 60 small classes at 4 kbit/s. Then a revocation follows.
Right: a listener that is given only the fountain's frames has the classes within ten minutes, and then the revocation.
Usage: wired_relay_has_no_fountain.py DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import os
import socket
import time

from rigs.wires import device, done, fleet, has, issuer, publish

fleet()
bundles = {f"zone{n}": os.urandom(100) for n in range(60)}
for it in bundles.items():
    publish(*it)
air = socket.socket(type=socket.SOCK_DGRAM)
air.bind(("127.0.0.1", 7500))
air.settimeout(60)
device("truck", "udp://127.0.0.1:7600?direction=receive")
issuer("udp://127.0.0.1:7000")
device("gateway", "udp://127.0.0.1:0?peer=127.0.0.1:7000", "udp://127.0.0.1:7402")
device("relay", "udp://127.0.0.1:0?peer=127.0.0.1:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7500&direction=send&rate=4kbit&mtu=256")


def listen():
    """The seconds until the truck has every bundle, or None after ten minutes."""
    began = time.time()
    while time.time() < began + 600:
        if (frame := air.recv(65536))[0] in (0x08, 0x09):
            air.sendto(frame, ("127.0.0.1", 7600))
        if all(has("truck", *it) for it in bundles.items()):
            return round(time.time() - began)
    return None


classes_s = listen()
bundles["zone0"] = os.urandom(100)
publish("zone0", bundles["zone0"], "--urgent")
revocation_s = classes_s and listen()
done(revocation_s is not None, f"the fountain brought the classes in {classes_s} s, and the revocation in {revocation_s} s")
