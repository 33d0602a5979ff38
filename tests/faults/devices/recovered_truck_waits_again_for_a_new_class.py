"""A truck lost its floor, its operator followed runbook 12, and a fresh heartbeat brought its bundles back. Later, while the
truck is off, a revocation is published in a new class and carried to it. The truck calls the class `waiting`, although the
release was signed after the heartbeat that ended its doubt. It does so for every new or revived class, for good.

Right: a truck that has recovered takes the revocation as any other does.
--control never loses the floor.
"""

import time

from rigs.offices import CONTROL, active, done, last, link, must, need, publish, remove, run, start, stop, until


def truck():
    must("device init truck --trust trust.json")
    daemon = start(f"device run truck --trust trust.json {link(7401, 7400)}")
    need(until(lambda: '"running"' in run("device status truck --json").stdout, 60), "the truck did not start")
    return daemon


must("issuer init iss --stamp-bits 8")
open("trust.json", "w").write(open("iss/trust.json").read())
publish("iss", "routes", "first")
issuer, device = start(f"issuer run iss {link(7400)}"), truck()
need(until(lambda: active("truck", "routes"), 60), "the truck has no bundle")
if not CONTROL:
    stop(device), remove("truck.floor")
    device = truck()
    time.sleep(3)
    publish("iss", "routes", "second")
    is_well = lambda: active("truck", "routes") == "second" and run("device status truck --max-age 1h").returncode == 0
    need(until(is_well, 150), "the truck did not recover")
    time.sleep(5)
stop(device), stop(issuer)

publish("iss", "badges", "revocation", "--urgent")
must("issuer export iss parcel")
time.sleep(20)
truck()
imported = run("device import truck parcel")
done(until(lambda: active("truck", "badges") == "revocation", 15), f"import exits with {imported.returncode}. {last(imported)}")
