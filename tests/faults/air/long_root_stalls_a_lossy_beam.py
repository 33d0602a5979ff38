"""Eight classes have each had a revocation and 15 routine releases, so a routine rotation's root names 128 releases. A small revocation
follows, on a beam of 4 kbit/s whose listeners lose half of the frames. Right (B5, L8): each has it within ten minutes of airtime, as with
c853730. With --control those eight classes have had no revocation, so the root is short.
Usage: long_root_stalls_a_lossy_beam.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import random

from rigs.beams import Beam, modem
from rigs.wires import CONTROL, device, done, fleet, has, issuer, publish, run, status

LOSS, ROTATIONS, NEW = float(os.environ.get("LOSS", "0.5")), int(os.environ.get("ROTATIONS", "1")), b"deny driver 7 now\n"
NAMES = [f"truck{number}" for number in range(8)]
fleet()
publish("rev", b"allow everyone\n")
for number in range(128):
    publish(f"class{number % 8}", b"version %d\n" % number, "--urgent" if number < 8 and not CONTROL else "")
run("issuer export iss parcel")
for name in NAMES:
    device(name, modem(name))
    run(f"device import {name} parcel")
for _ in range(ROTATIONS):
    run("issuer rotate iss")
publish("rev", NEW, "--urgent")
issuer(modem("iss"))
beam, took_s = Beam("iss"), {}
for air_s, frame in beam.frames(600):
    for name in set(NAMES) - set(took_s):
        if random.random() >= LOSS:
            beam.tell(name, frame)
        if has(name, "rev", NEW):
            took_s[name] = round(air_s)
            print(name, "has it after", took_s[name], "s", flush=True)
    if len(took_s) == len(NAMES):
        break
epochs = [status(name)["epoch"] for name in NAMES if name not in took_s]
done(not epochs, f"the revocation took {sorted(took_s.values())} s, and {len(epochs)} trucks lack it after 600 s, in the epochs {epochs}")
