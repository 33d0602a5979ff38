"""A delegate publishes a revocation, and then a routine release that a van's check rejects. The issuer's daemon hears both.

`issuer export` puts in only the newest release of a delegated class, and gives no warning. So the van keeps the revoked bundle.
Right: the parcel brings the revocation, as it does in the issuer's own classes. `--control` uses the delegate's parcel.
"""

import os
import time

from rigs.offices import CONTROL, active, done, last, link, must, need, publish, run, start, until

open("check", "w").write("#!/bin/sh\n! grep -q broken\n"), os.chmod("check", 0o755)
must("issuer init iss --stamp-bits 8")
must(f"issuer rotate iss --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
must("issuer join office --trust iss/trust.json --key maps.key")
must("device init witness --trust iss/trust.json"), must("device init van --trust iss/trust.json --check maps=./check")
start(f"issuer run iss {link(7400)}"), start(f"issuer run office {link(7403, 7400)}")
start(f"device run witness --trust iss/trust.json {link(0, 7400)}")


def release(text, flags=""):
    publish("office", "maps", text, flags)
    need(until(lambda: text in str(active("witness", "maps")), 30), "the issuer does not pass the release on")
    time.sleep(1)


release("allow", "--urgent")
must("issuer export iss parcel"), must("device import van parcel")
release("deny 17", "--urgent"), release("deny 17 broken")
exported = must(f"issuer export {'office' if CONTROL else 'iss'} parcel")
imported = run("device import van parcel")
held = str(active("van", "maps"))
done("deny 17" in held and "broken" not in held, f"the van has {held}; the export warned of {exported.stderr!r}. {last(imported)}")
