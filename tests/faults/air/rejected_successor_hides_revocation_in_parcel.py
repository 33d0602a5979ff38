"""A revocation is published, and then a small routine release that two trucks' check rejects. One truck gets the issuer's parcel, and the
other a holder's. Right (B5, D3): both have the revocation. With --control the routine release has 20 kB.
Usage: rejected_successor_hides_revocation_in_parcel.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.successors import BROKEN, CHECKED, REVOKED, begin, carry, judge
from rigs.wires import CONTROL, publish

begin("holder", "truck", "other")
for bundle, flags in ((REVOKED, "--urgent"), (BROKEN + os.urandom(20_000 * CONTROL), "")):
    publish("rev", bundle, flags)
    carry("issuer export iss", "holder")
carry("issuer export iss", "truck", CHECKED)
carry("device export holder", "other", CHECKED)
judge("truck", "other", wait_s=1)
