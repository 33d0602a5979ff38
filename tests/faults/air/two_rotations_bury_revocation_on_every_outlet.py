"""A revocation is published, a routine release adds 400 kB, and the keys are rotated twice. Only then does the issuer's daemon start.
Right (B5, L2): trucks on 4 kbit/s have the revocation within 90 s, by wire and by mirror, and so has one that gets a parcel and
rejects the routine release. With --control nothing follows the revocation but the rotations.
Usage: two_rotations_bury_revocation_on_every_outlet.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.successors import CHECKED, LARGE, REVOKED, begin, carry, judge
from rigs.wires import CONTROL, device, issuer, publish, run

begin("wired", "mirrored", "carried")
publish("rev", REVOKED, "--urgent")
if not CONTROL:
    publish("rev", LARGE + b"BROKEN")
run("issuer rotate iss")
run("issuer rotate iss")
carry("issuer export iss", "carried", CHECKED)
issuer("udp://127.0.0.1:7001?rate=4kbit", more="--serve 127.0.0.1:8080")
device("wired", "udp://127.0.0.1:0?peer=127.0.0.1:7001")
device("mirrored", "http://127.0.0.1:8080?rate=4kbit")
judge("wired", "mirrored", "carried", wait_s=90)
