"""While two trucks are off, a revocation is published, and then two small routine releases that their check rejects. One truck's gateway
takes the class, and the other's only relays it. Right (B5, D3): both get the revocation. With --control the routine releases have 400 kB.
Usage: rejected_successor_hides_revocation_behind_gateway.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.successors import BROKEN, CHECKED, REVOKED, begin, judge
from rigs.wires import CONTROL, device, has, issuer, need, publish, until

begin("gateway", "truck", "other")
issuer("udp://127.0.0.1:7001")
device("gateway", "udp://127.0.0.1:7002?peer=127.0.0.1:7001")
device("relay", "udp://127.0.0.1:7003?peer=127.0.0.1:7001", more="--class unused")
device("witness", "udp://127.0.0.1:0?peer=127.0.0.1:7003")
broken = BROKEN + os.urandom(400_000 * CONTROL)
for bundle, flags in ((REVOKED, "--urgent"), (broken, ""), (broken + b"more", "")):
    publish("rev", bundle, flags)
    need(until(lambda bundle=bundle: has("gateway", "rev", bundle) and has("witness", "rev", bundle), 60), "a gateway lacks the release")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7002", more=CHECKED)
device("other", "udp://127.0.0.1:0?peer=127.0.0.1:7003", more=CHECKED)
judge("truck", "other")
