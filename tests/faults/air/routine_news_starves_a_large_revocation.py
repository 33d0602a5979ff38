"""A beam of 4 kbit/s carries a routine release of 125 KB. Then a revocation of 140 KB follows in another class, which is just over five
minutes of the beam. A listener that loses nothing hears ten minutes.
Right: urgent releases go first, so the listener has the revocation. With --control there is no routine release.
Usage: routine_news_starves_a_large_revocation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.beams import Beam, modem
from rigs.wires import CONTROL, device, done, fleet, has, issuer, publish

fleet()
routine, revocation = os.urandom(int(os.environ.get("ROUTINE", 125_000))), os.urandom(int(os.environ.get("URGENT", 140_000)))
CONTROL or publish("tolls", routine)
publish("revocations", revocation, "--urgent")
device("truck", modem("truck"))
issuer(modem("iss"))
limit_s = int(os.environ.get("LISTEN_S", 600))
secs = Beam("iss").carry(["truck"], limit_s, lambda: has("truck", "revocations", revocation))
outcome = f"came after {secs} s" if secs else f"had not come after {limit_s} s"
done(secs and secs <= 600, f"the revocation {outcome} of the beam; the routine release had come: {has('truck', 'tolls', routine)}")
