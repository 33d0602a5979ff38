"""The issuer never hears of a forgotten revocation, if its daemon was restarting when a truck first reported it.

A truck gets a revocation by parcel. The issuer is restored from before that, and publishes with `--urgent`. The truck
comes to the gateway while the issuer's daemon is stopped for a moment, gives the revocation up, and stays. Within two
heartbeats of the daemon's return, `issuer status` must report the conflict. With `--control` the daemon keeps running.
"""

import shutil
import time

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, start, stop, until
from rigs.conflicts import carry, report

must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
must("device init T --trust trust.json")
publish("A", "deny 1\n")
shutil.copytree("A", "backup")
publish("A", "deny 1 17\n", "--urgent")
need(carry("A", "T").returncode == 0, "the truck took no parcel")
shutil.rmtree("A"), shutil.rmtree("A.floor"), shutil.move("backup", "A")
publish("A", "deny 1\n# restored\n", "--urgent")
daemon = start(f"issuer run A {link(7001, 7002)}")
device("G", 7002, 7001)
need(until(lambda: active("G"), 30), "the gateway got nothing")

if not CONTROL:
    stop(daemon)
device("T", 7003, 7002)
until(lambda: active("T") == active("G"), 30)
time.sleep(5)
if not CONTROL:
    start(f"issuer run A {link(7001, 7002)}")
conflict = until(lambda: report("A").get("conflict") or time.sleep(1), 130)
done(conflict, f"the truck has {active('T')}, and the issuer reports {'a' if conflict else 'no'} conflict")
