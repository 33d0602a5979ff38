"""A beam of 4 kbit/s carries a routine release of 80 KB, and then a revocation of 85 KB. A second later, another class gets a revocation of a
few bytes. A listener that loses nothing hears ten minutes.
Right: urgent releases go first, so the listener has both revocations. With --control there is no second revocation.
Usage: second_revocation_puts_the_first_behind_routine.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.beams import Beam, modem
from rigs.wires import CONTROL, device, done, fleet, has, issuer, publish

fleet()
routine, urgent = os.urandom(80_000), {"badges": os.urandom(85_000)} | ({} if CONTROL else {"drivers": b"deny driver 7\n"})
publish("tolls", routine)
for it in urgent.items():
    publish(*it, "--urgent")
    time.sleep(1)
device("truck", modem("truck"))
issuer(modem("iss"))
lacked = lambda: [name for name, data in urgent.items() if not has("truck", name, data)]
secs = Beam("iss").carry(["truck"], 600, lambda: not lacked())
done(secs, f"after {secs or 600} s of the beam the listener lacks the revocations {lacked()}; it has the routine release: {has('truck', 'tolls', routine)}")
