"""A pilot has little room, which urgent releases of other classes then take. A revocation of 7 bytes follows, by parcel.
Right: the pilot takes it. With --control the truck is outside the stage.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.services import CONTROL, active, done, must, publish, run


def carry(*release):
    publish(*release), must("issuer export iss parcel")
    return run("device import t parcel")


general = os.urandom(1_000_000)
must("issuer init iss --stamp-bits 8")
must(f"device init t --trust iss/trust.json --storage-cap-mb 5 --group {'others' if CONTROL else 'pilots'}")
carry(general), carry(os.urandom(3000) + general[3000:], "rev", "--stage group:pilots")
for number in range(6):
    carry(os.urandom(420_000), f"map-{number}", "--urgent")
said = carry(general + b"deny 17", "rev", "--urgent").last
done(active() == general + b"deny 17", f"the last import said: {said}")
