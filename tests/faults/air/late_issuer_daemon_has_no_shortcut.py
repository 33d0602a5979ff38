"""The issuer's daemon starts only after a revocation, and a small routine release that the trucks' check rejects, have been published.
Right (B5, D3): its wire and its mirror both give the revocation. With --control it runs all along.
Usage: late_issuer_daemon_has_no_shortcut.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.successors import BROKEN, CHECKED, REVOKED, begin, judge
from rigs.wires import CONTROL, device, has, issuer, need, publish, until

WIRE = "udp://127.0.0.1:0?peer=127.0.0.1:7001"
begin("wired", "mirrored")
if CONTROL:
    issuer("udp://127.0.0.1:7001", more="--serve 127.0.0.1:8080")
    device("witness", WIRE)
for bundle, flags in ((REVOKED, "--urgent"), (BROKEN, "")):
    publish("rev", bundle, flags)
    need(not CONTROL or until(lambda bundle=bundle: has("witness", "rev", bundle), 60), "the issuer did not send the release")
if not CONTROL:
    issuer("udp://127.0.0.1:7001", more="--serve 127.0.0.1:8080")
device("wired", WIRE, more=CHECKED)
device("mirrored", "http://127.0.0.1:8080", more=CHECKED)
judge("wired", "mirrored")
