"""A truck that lost its floor waits for ever for a delegated class whose newest release is the issuer's.

The issuer revokes in a class of a delegate's, whose daemon hears that. A truck loses its floor, and follows runbook 12.
Both daemons run, so within a few heartbeats the truck must have the class again. With `--control` the delegate revokes.
"""

import shutil

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, start, stop, until
from rigs.conflicts import delegate, on_device, report

must("issuer init A --stamp-bits 8")
publish("A", "a map\n", cls="maps")
delegate("D")
start(f"issuer run A {link(7001, 7003)}")
start(f"issuer run D {link(7002, 7003)}")
device("G", 7003, 7001, 7002, 7004)
truck = device("T", 7004, 7003)
first = publish("D", "deny 1\n", "--urgent")["version"]
need(until(lambda: report("A").get("version") == first, 30), "the issuer did not hear the delegate")
newest = publish("D" if CONTROL else "A", "deny 1 17\n", "--urgent")["version"]
need(until(lambda: active("T") == b"deny 1 17\n" and report("D").get("version") == newest, 30), "the revocation did not spread")
stop(truck)
shutil.rmtree("T.floor")
must("device init T --trust A/trust.json")
device("T", 7004, 7003)
until(lambda: on_device("T").get("state") == "waiting", 20)
need(until(lambda: on_device("T", "maps").get("state") == "current", 150), "the issuer's own class did not come back")
done(until(lambda: active("T"), 90), f"the delegated class is {on_device('T')['state']}, and the issuer's own is back")
