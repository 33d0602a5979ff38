"""Right: on a 4 kbit/s beam, a truck that lacks 3.4 KB, a revocation among them, has it within a minute, ahead of routine classes.

The beam has a list of 400 KB and 45 day-old classes of 1.5 KB. The revocation is published 3 s after `issuer run` starts.
Losses are random, so no beam can promise that of each truck that has them. Each rate of loss has several trucks, of which `RATES` says how many must be in time.
All must have it within two minutes at up to 20% loss, and within 150 s at 30%. With --control it is published 150 s after. Needs faketime, to publish a day ago."""

import glob
import os
import random
import shutil
import socket
import subprocess
import time

from rigs.wires import BIN, CONTROL, device, done, has, issuer, need, publish, run

STEP = int(os.environ.get("STEP", 3000))
ZONES = int(os.environ.get("ZONES", 45))
ZONE = int(os.environ.get("ZONE", 1500))
# By loss: the trucks, how many of them have a minute, and the seconds that the slowest has.
RATES = {0: (1, 1, 60), 0.1: (8, 7, 120), 0.2: (10, 8, 120), 0.3: (15, 11, 150)}
LOSSES = [loss for loss, (count, _, _) in RATES.items() for _ in range(count)]


def yesterday(line, data=b""):
    open("in", "wb").write(data)
    # The `faketime` command fails if a killed process with its id has left a semaphore behind.
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    need(library, "no libfaketime")
    env = dict(os.environ, LD_PRELOAD=library[0], FAKETIME="-1d", FAKETIME_DONT_FAKE_MONOTONIC="1")
    r = subprocess.run([BIN, *line.split()], env=env, capture_output=True)
    need(r.returncode == 0, r.stderr)


yesterday("issuer init iss --stamp-bits 4")
shutil.copy("iss/trust.json", ".")
for n in range(ZONES):
    yesterday(f"issuer publish iss zone{n} in", os.urandom(ZONE))
data = os.urandom(400_000)
yesterday("issuer publish iss list in", data)
yesterday("issuer export iss parcel")
trucks = [f"truck{n}" for n in range(len(LOSSES))]
run("device init truck0 --trust trust.json")
run("device import truck0 parcel")
for name in trucks[1:]:
    run(f"device init {name} --trust trust.json")
    run(f"device import {name} parcel")
if STEP:
    data += os.urandom(STEP)
    yesterday("issuer publish iss list in", data)
for n, name in enumerate(trucks):
    device(name, f"udp://127.0.0.1:{7600 + n}?direction=receive")
air = socket.socket(type=socket.SOCK_DGRAM)
air.bind(("127.0.0.1", 7500))
air.settimeout(20)
issuer("udp://127.0.0.1:0?peer=127.0.0.1:7500&direction=send&rate=4kbit&mtu=256")
warm = time.time() + (150 if CONTROL else 3)
while time.time() < warm:
    air.recv(65536)
data += os.urandom(400)
print(publish("list", data, "--urgent"), flush=True)
began = looked = time.time()
carried, got = 0, {}
while time.time() < began + 600 and len(got) < len(trucks):
    frame = air.recv(65536)
    carried += len(frame) + 28
    for n, loss in enumerate(LOSSES):
        if random.random() >= loss:
            air.sendto(frame, ("127.0.0.1", 7600 + n))
    if time.time() > looked + 1:
        looked = time.time()
        for name, loss in zip(trucks, LOSSES):
            if name not in got and has(name, "list", data):
                got[name] = round(looked - began)
                print(f"{loss:.0%} loss: {got[name]} s", flush=True)
need(carried > 400 * (time.time() - began), f"the beam carried only {carried} bytes")
took = {loss: sorted(got.get(name, 600) for name, own in zip(trucks, LOSSES) if own == loss) for loss in LOSSES}
is_in_time = all(took[loss][least - 1] < 60 and took[loss][-1] < limit_s for loss, (_, least, limit_s) in RATES.items())
done(len(got) == len(trucks) and is_in_time, f"by loss, the revocation took {took} s")
