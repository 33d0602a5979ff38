"""A gateway is off while a revocation and a small routine release are published, and then goes straight to the routine one. A truck
behind it rejects that. Right (B5, D3): the truck gets the revocation, which the issuer still has. With --control the gateway had it.
Usage: gateway_that_missed_a_revocation_has_no_shortcut.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.successors import BROKEN, CHECKED, REVOKED, begin, carry, judge
from rigs.wires import CONTROL, device, has, issuer, need, publish, until

begin("gateway", "truck")
publish("rev", REVOKED, "--urgent")
if CONTROL:
    carry("issuer export iss", "gateway")
publish("rev", BROKEN)
issuer("udp://127.0.0.1:7001")
device("upper", "udp://127.0.0.1:7002?peer=127.0.0.1:7001")
need(until(lambda: has("upper", "rev", BROKEN), 60), "the issuer did not send the release")
device("gateway", "udp://127.0.0.1:7003?peer=127.0.0.1:7002")
need(until(lambda: has("gateway", "rev", BROKEN), 60), "the gateway did not get the release")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7003", more=CHECKED)
judge("truck")
