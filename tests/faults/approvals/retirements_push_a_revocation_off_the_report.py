"""A fleet has retired 255 classes over its life. A parked truck then misses a revocation, which a routine release follows.
The old retirements take all of the report's rows, so the revocation has none, though the gateway counts it.
Right: as in c853730, the report has the revocation's row, with the truck behind. With --control 20 classes were retired.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.approvers import guests, report
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, until

fleet()
for number in range(20 if CONTROL else 255):
    publish(f"site-{number}", b"allow 1\n"), run(f"issuer retire iss site-{number}")
publish("rev", b"deny 1\n"), issuer("udp://127.0.0.1:7000")
device("gateway", "udp://127.0.0.1:7100?peer=127.0.0.1:7000", more="--api 7200")
truck = device("truck", "udp://127.0.0.1:7300?peer=127.0.0.1:7100")
need(until(lambda: has("truck", "rev", b"deny 1\n") and guests(report(7200), "rev")["current"], 60), "the truck is not counted")
truck.kill()
for rules, flags in ((b"deny 1\ndeny 17\n", "--urgent"), (b"deny 1\ndeny 17\nallow 3\n", "")):
    publish("rev", rules, flags)
    need(until(lambda rules=rules: has("gateway", "rev", rules), 60), "the gateway does not follow")
rows = report(7200)["releases"]
urgent = [(it["class"], it["guests"]["behind"]) for it in rows if it["is_urgent"]]
done(urgent, f"of the report's {len(rows)} rows, the urgent ones and their trucks behind are {urgent}")
