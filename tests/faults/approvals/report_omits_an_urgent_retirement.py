"""A class of permits is retired with --urgent while the issuer's daemon is down, so the truck keeps the permits.
The report, with the present trust.json, calls the withdrawn release the newest, at 100%, and warns of nothing.
Right: it lists the retirement, or names the gateway as behind. With --control an urgent bundle replaces the permits.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.approvers import guests, report
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, stop, until

fleet(), publish("permits", b"allow 17\n")
daemon = issuer("udp://127.0.0.1:7000")
device("gateway", "udp://127.0.0.1:7100?peer=127.0.0.1:7000", more="--api 7200")
device("truck", "udp://127.0.0.1:7300?peer=127.0.0.1:7100")
need(until(lambda: has("truck", "permits", b"allow 17\n") and guests(report(7200), "permits")["current"], 60), "the truck is not counted")
stop(daemon)
publish("permits", b"allow none\n", "--urgent") if CONTROL else run("issuer retire iss permits --urgent")
shown = report(7200)
counts, behind_in = guests(shown, "permits"), shown["sources"][0]["behind_in"]
done(
    behind_in or counts["behind"] + counts["unknown"],
    f"the newest release of permits has {counts}, and the gateway is behind in {behind_in}",
)
