"""An issuer beams 50 small classes and a large one at 4 kbit/s. Eight listeners have the small ones, have lost their floors, and lose 20% of frames.
Right: a fresh heartbeat brings each one's bundles back within ten minutes. With --control there are 5 small classes.
Usage: beam_of_many_classes_starves_heartbeats.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import random
import shutil
import socket
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, read, run, until

fleet()
bundles = {f"zone{n}": os.urandom(200) for n in range(5 if CONTROL else 50)}
for name, data in bundles.items():
    publish(name, data)
run("issuer export iss parcel")
publish("maps", os.urandom(2_000_000))
ports = {f"truck{n}": 7600 + n for n in range(8)}
for truck, port in ports.items():
    run(f"device init {truck} --trust trust.json")
    run(f"device import {truck} parcel")
    shutil.rmtree(f"{truck}.floor")
    device(truck, f"udp://127.0.0.1:{port}?direction=receive")
waiting = lambda: [truck for truck in ports if not has(truck, "zone0", bundles["zone0"])]
need(until(lambda: all(b" is ready" in read(f"{truck}.log") for truck in ports), 60), "a listener did not start")
need(len(waiting()) == len(ports), "a listener kept its bundle without its floor")
air, rng = socket.socket(type=socket.SOCK_DGRAM), random.Random(1)
air.bind(("127.0.0.1", 7500))
air.settimeout(60)
issuer("udp://127.0.0.1:0?peer=127.0.0.1:7500&direction=send&rate=4kbit&mtu=256")
began = time.time()
while waiting() and time.time() < began + 600:
    frame = air.recv(65536)
    for port in ports.values():
        if rng.random() >= 0.2:
            air.sendto(frame, ("127.0.0.1", port))
done(not waiting(), f"after {time.time() - began:.0f} s, {len(waiting())} of {len(ports)} listeners have no bundle")
