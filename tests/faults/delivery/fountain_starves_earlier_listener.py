"""An issuer beams 44 classes of 200 KB at 4 kbit/s, and each has just grown by 400 bytes. A listener of 0.2.0 has the versions before.
Right: it has every change within ten minutes, beside a fountain. With --control the beam has `capsules=off`.
Usage: fountain_starves_earlier_listener.py DRIFTCAST [--control], with DRIFTCAST_8E85C00 set.  Exit 0: right; 1: fault; 2: could not test."""

import os
import socket
import time

from rigs import cluster
from rigs.cluster import CONTROL, active, done, must, need, publish, start, until

FOUNTAIN_PARTS = (0x08, 0x09)
THIS, EARLIER = cluster.BIN, os.environ.get("DRIFTCAST_8E85C00", "")
need(os.path.isfile(EARLIER), "DRIFTCAST_8E85C00 must name the earlier program")
must("issuer init A --stamp-bits 4 --oldest-program 0.2")
bundles = {f"zone{n}": os.urandom(200_000) for n in range(44)}
for name, data in bundles.items():
    publish("A", name, data)
must("issuer export A parcel")
cluster.BIN = EARLIER
must("device init truck --trust A/trust.json")
must("device import truck parcel")
start("device run truck --trust A/trust.json --link=udp://127.0.0.1:7600?direction=receive")
cluster.BIN = THIS
lacking = lambda: sum(active("truck", name) != data for name, data in bundles.items())
need(until(lambda: not lacking(), 60), "the truck did not take its first bundles")
for name in bundles:
    bundles[name] += os.urandom(400)
    publish("A", name, bundles[name], "--urgent" if name == "zone29" else "")
air = socket.socket(type=socket.SOCK_DGRAM)
air.bind(("127.0.0.1", 7500))
air.settimeout(60)
start("issuer run A --link=udp://127.0.0.1:0?peer=127.0.0.1:7500&direction=send&rate=4kbit&mtu=256" + "&capsules=off" * CONTROL)
began, frames, fountain_frames = time.time(), 0, 0
while lacking() and time.time() < began + 600:
    frame = air.recv(65536)
    air.sendto(frame, ("127.0.0.1", 7600))
    frames, fountain_frames = frames + 1, fountain_frames + (frame[0] in FOUNTAIN_PARTS)
need(CONTROL or fountain_frames, "the beam sent no fountain")
done(not lacking(), f"the earlier program lacks {lacking()} of {len(bundles)} changes; the fountain had {fountain_frames} of {frames} frames")
