"""The issuer has `peer=` its gateway, as in deployment.md, and the gateway has the two links of gateways.md. The only truck
rejects a revocation. The gateway counts the issuer as a connected truck that has it.
Right: the report counts no truck as having it. With --control the issuer has no `peer=`.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.approvers import guests, report
from rigs.wires import CONTROL, device, done, fleet, issuer, need, publish, until

fleet(), publish("rev", b"deny 17\n", "--urgent")
device("gateway", "udp://127.0.0.1:7100?rate=50Mbit", "udp://127.0.0.1:0?peer=127.0.0.1:7000", more="--api 7200")
issuer("udp://127.0.0.1:7000" + "?peer=127.0.0.1:7100" * (not CONTROL))
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7100", more="--check rev=false")
need(until(lambda: guests(report(7200), "rev")["rejected"], 60), "the truck is not counted")
until(lambda: not guests(report(7200), "rev")["current"], 30)
counts = guests(report(7200), "rev")
done(not counts["current"], f"the only truck has rejected the revocation, and the report counts {counts}")
