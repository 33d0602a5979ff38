"""The issuer revokes in a delegated class. The delegate has not heard that, and publishes a routine release, which loses once it has.
A truck that had the revocation gets its data back from an old backup, loses its floor, and is given a parcel with the beaten release.

Right: no heartbeat vouches for that release, so the truck does not undo its revocation. With --control there is no routine release.
"""

import shutil

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, run, start, stop, until
from rigs.conflicts import carry, delegate, on_device, report

must("issuer init A --stamp-bits 8")
publish("A", "a map\n", cls="maps")
delegate("D")
must("device init T --trust trust.json")
publish("D", "deny 1\n", "--urgent")
carry("D", "T")
shutil.copytree("T", "backup")
publish("A", "deny 1 17\n", "--urgent")
carry("A", "T")
need(active("T") == b"deny 1 17\n", "the truck lacks the revocation")
CONTROL or publish("D", "deny 1 2\n")
must("issuer export D D.parcel")
must("device init G --trust trust.json"), carry("A", "G")
passer, office = device("G", 7003, 7002), start(f"issuer run D {link(7002, 7003)}")
need(until(lambda: report("D").get("standing") == "delegated", 60), "the delegate did not hear the revocation")
stop(passer), stop(office)
shutil.rmtree("T"), shutil.rmtree("T.floor"), shutil.copytree("backup", "T")
must("device init T --trust trust.json")
device("T", 7004, 7001, 7002)
need(until(lambda: '"running"' in run("device status T --json").stdout, 60), "the truck did not start")
issuer = start(f"issuer run A {link(7001, 7004)}")
need(until(lambda: on_device("T", "maps").get("state") == "current", 150), "the issuer's own class did not come back")
# An issuer that heard the beaten release would sign its revocation again.
stop(issuer), run("device import T D.parcel")
start(f"issuer run D {link(7002, 7004)}")
until(lambda: active("T"), 45)
done(active("T") in (None, b"deny 1 17\n"), f"the truck has {active('T')}, and is {on_device('T').get('state')}")
