"""While the issuer's daemon is down, a revocation is published, and then a routine release of its class. The trust file lists
only the second. So the latest urgent release in the report, which heads the page, is the revocation before, at 100%.
Right: the latest urgent release in the report is one that the truck lacks. With --control no routine release follows.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.approvers import guests, report
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, stop, until

fleet(), publish("rev", b"deny 1\n", "--urgent")
daemon = issuer("udp://127.0.0.1:7000")
device("gateway", "udp://127.0.0.1:7100?peer=127.0.0.1:7000", more="--api 7200")
device("truck", "udp://127.0.0.1:7300?peer=127.0.0.1:7100")
need(until(lambda: has("truck", "rev", b"deny 1\n") and guests(report(7200), "rev")["current"], 60), "the truck is not counted")
stop(daemon), publish("rev", b"deny 1\ndeny 17\n", "--urgent")
CONTROL or publish("rev", b"deny 1\ndeny 17\nallow 3\n")
latest = max((it for it in report(7200)["releases"] if it["is_urgent"]), key=lambda it: it["version"])
share = (latest["guests"] or {}).get("share", 0)
done(not share, f"no truck has the latest revocation, and the report's latest urgent release stands at {share:.0%}")
