"""The first revocation of a panel's new class is proposed, and a job publishes maps while the approvers sign. The issuer's
daemon is down when it is submitted, so it reaches no gateway. The report leaves it out, and shows only figures of 100%.
Right: with the present trust.json, the report shows the revocation, which no truck has. With --control maps go out first.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.approvers import approve, give_to_panel, guests, propose, report
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, stop, until

fleet(), give_to_panel("rev")
daemon = issuer("udp://127.0.0.1:7000")
device("gateway", "udp://127.0.0.1:7100?peer=127.0.0.1:7000", more="--api 7200")
device("truck", "udp://127.0.0.1:7300?peer=127.0.0.1:7100")
CONTROL and publish("maps", b"roads\n")
need(propose("rev", b"deny 17\n").returncode == 0 and approve()[0], "the approval")
CONTROL or publish("maps", b"roads\n")
need(until(lambda: has("truck", "maps", b"roads\n") and guests(report(7200), "maps")["current"], 60), "the truck is not counted")
stop(daemon), run("issuer submit iss proposal")
counts = guests(shown := report(7200), "rev")
done(
    counts["behind"] + counts["unknown"] == 1, f"the report lists {[it['class'] for it in shown['releases']]}, and counts {counts} for rev"
)
