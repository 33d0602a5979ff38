"""A conflict in which a revocation was lost ends by itself after eight routine releases.

A delegate revokes, loses its directory, joins again, and publishes an older file with `--urgent`. It has no daemon, so
only the issuer can notice, and `issuer status` reports the conflict. Then the delegate's job publishes nine times.
Nobody has settled the conflict or published urgently, so status must go on failing. `--control` runs the job only twice.
"""

import shutil

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, start, until
from rigs.conflicts import carry, delegate, report, status


def deliver(text, flags=""):
    version = publish("D", text, flags)["version"]
    need(until(lambda: carry("D", "G").returncode == 0, 20), "the gateway took no parcel")
    need(until(lambda: report("A").get("version") == version, 30), "the issuer did not hear the delegate")


must("issuer init A --stamp-bits 8")
delegate("D")
start(f"issuer run A {link(7001, 7002)}")
device("G", 7002, 7001)
deliver("deny 1 17\n", "--urgent")
shutil.rmtree("D"), shutil.rmtree("D.floor")
must("issuer join D --trust trust.json --key D.key")
deliver("deny 1\n", "--urgent")
need(until(lambda: report("A").get("conflict"), 30), "the issuer reported no conflict")
for job in range(2 if CONTROL else 9):
    deliver(f"deny 1\n# job {job}\n")
is_silent = status("A")[0] and not until(lambda: not status("A")[0] or b"17" in active("G"), 70)
done(not is_silent, f"the gateway has {active('G')}, and `issuer status` {'passes' if is_silent else 'fails'}")
