"""A holder has had a revocation, and then a small routine release that the check of the truck beside it rejects.
Right (B5, D3): the truck gets the revocation. With --control there is no routine release.
Usage: rejected_successor_hides_revocation_on_radio.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.successors import BROKEN, CHECKED, REVOKED, begin, carry, judge
from rigs.wires import CONTROL, device, publish

RADIO = "multicast://239.1.1.1:7400?interface=lo"
begin("holder", "truck")
for bundle, flags in [(REVOKED, "--urgent"), (BROKEN, "")][: 2 - CONTROL]:
    publish("rev", bundle, flags)
    carry("issuer export iss", "holder")
device("holder", RADIO)
device("truck", RADIO, more=CHECKED)
judge("truck")
