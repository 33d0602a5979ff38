"""An issuer feeds a keyless relay by wire, and that beams 64 classes of 1.5 KB at 4 kbit/s. The issuer also has a beam of its own, with the
same frames but 64 kbit/s. A new listener hears the relay for ten minutes, and loses 10% of the frames.
Right: it has every class. With --control the issuer has no beam of its own.
Usage: fast_beam_leaves_a_relay_no_fountain.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.beams import Beam, modem
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

fleet()
bundles = {f"zone{n}": os.urandom(1500) for n in range(64)}
for it in bundles.items():
    publish(*it)
lacks = lambda name: sum(not has(name, *it) for it in bundles.items())
device("truck", modem("truck"))
device("relay", "udp://127.0.0.1:0?peer=127.0.0.1:7000", modem("relay"))
beam = Beam("relay")
issuer("udp://127.0.0.1:7000", *[] if CONTROL else ["udp://127.0.0.1:0?peer=127.0.0.1:7500&direction=send&rate=64kbit&mtu=256"])
need(until(lambda: not lacks("relay"), 90), "the relay did not get the classes")
has_fountain = any(frame[0] == 0x08 for _, frame in beam.frames(30))
secs = beam.carry(["truck"], 600, lambda: not lacks("truck"), loss=0.1)
done(secs, f"after {secs or 600} s of the relay's beam the listener lacks {lacks('truck')} of 64 classes; it had a fountain: {has_fountain}")
