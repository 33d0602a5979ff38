"""3f2bd40 rotates, and publishes a panel's class with its one key. This program then exports, and serves a truck.
Right: it signs no release of that class, and the truck gets another class's revocation.
Usage: SCRIPT DRIFTCAST [--control].  Control: 3f2bd40 only rotates.  Exit 0: right; 1: fault; 2: could not test."""

import json

from rigs import offices
from rigs.panels import publish_approved
from rigs.proposals import panels_fleet
from rigs.wires import CONTROL, device, done, has, issuer, publish, run, until

OLD = offices.earlier("DRIFTCAST_3F2BD40")
signed = lambda: sum(json.loads(line).get("class") == "rev" for line in run("issuer log iss --json").splitlines())
panels_fleet(), publish_approved("iss", "rev", b"deny 17"), offices.must("issuer rotate iss", OLD)
if not CONTROL:
    offices.publish("iss", "rev", "allow all", "--urgent", OLD)
before = signed()
run("issuer export iss first"), run("issuer export iss second")
issuer("udp://127.0.0.1:7000"), device("truck", "udp://127.0.0.1:7001?peer=127.0.0.1:7000")
publish("maps", b"road closed", "--urgent")
is_served = until(lambda: has("truck", "maps", b"road closed"), 120)
more = signed() - before
done(is_served and not more, f"one key signed the class {more} more times; the truck has the other class: {bool(is_served)}")
