"""A gateway beams a large urgent release with `budget=1MB`. Its disk has turned read-only, and it starts eight times.
Right: it sends no more than its buckets hold, which is 30% of the budget, and their refill. In the control the disk can be written.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import socket
import time

from rigs.disks import CONTROL, done, fleet, must, need, private_mounts, publish, start, stop, tmpfs, up

BUDGET = 1_000_000
private_mounts()
tmpfs("disk", "8m")
fleet()
publish("rev", os.urandom(int(os.environ.get("RELEASE_BYTES", BUDGET))), "--urgent")
must("issuer export iss parcel")
must("device init disk/gw --trust trust.json")
must("device import disk/gw parcel")
if not CONTROL:
    need(os.system("mount -o remount,ro disk") == 0, "the disk stays writable")
ear = socket.socket(type=socket.SOCK_DGRAM)
ear.bind(("127.0.0.1", 7401))
ear.settimeout(0.2)
began, sent = time.time(), []
for _ in range(8):
    gateway = start("device run disk/gw --trust trust.json --link udp://127.0.0.1:7400?peer=127.0.0.1:7401&direction=send&rate=1Mbit&budget=1MB")
    up("disk/gw")
    end, frames = time.time() + 3, []
    while time.time() < end:
        try:
            frames.append(ear.recv(65536))
        except TimeoutError:
            pass
    stop(gateway)
    sent.append(sum(map(len, frames)))
need(any(sent), "nothing was sent")
allowed = BUDGET * (0.3 + 0.7 * (time.time() - began) / 86400)
done(sum(sent) <= allowed, f"{sum(sent)} bytes, where {allowed:.0f} are allowed; by start: {sent}")
