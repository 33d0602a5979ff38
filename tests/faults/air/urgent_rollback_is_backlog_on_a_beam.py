"""A wrong file replaces a bundle of 60 KB whole, and a truck is then loaded from a parcel. A routine release of 110 KB follows in another class,
and then an urgent rollback. The truck hears ten minutes of a beam of 4 kbit/s without loss.
Right: urgent releases go first, so it has the rollback. With --control the urgent release is a new bundle of the same size.
Usage: urgent_rollback_is_backlog_on_a_beam.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.beams import Beam, modem
from rigs.wires import CONTROL, device, done, fleet, has, issuer, publish, run

fleet()
good = os.urandom(60_000)
publish("revocations", os.urandom(60_000) if CONTROL else good)
publish("revocations", os.urandom(60_000))
device("truck", modem("truck"))
run("issuer export iss parcel")
run("device import truck parcel")
routine = os.urandom(110_000)
publish("tolls", routine)
publish("revocations", good, "--urgent")
issuer(modem("iss"))
secs = Beam("iss").carry(["truck"], 600, lambda: has("truck", "revocations", good))
done(secs, f"after {secs or 600} s of the beam the truck has the urgent release: {bool(secs)}, and the routine one: {has('truck', 'tolls', routine)}")
