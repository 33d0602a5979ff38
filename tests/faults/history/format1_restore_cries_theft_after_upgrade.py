"""Right: an upgrade from format 1 raises no false alarm, and a release that the issuer's own floor records is no thief's.
A format 1 issuer is restored from a backup beside its intact floor, which records a later release. Everything is upgraded, the
issuer hears that release from a gateway, and the operator publishes the class again as `issuer status` asks.
With --control the whole story runs on the new program.
Usage: format1_restore_cries_theft_after_upgrade.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil
import time

from rigs.offices import BIN, CONTROL, active, copy, done, earlier, last, link, must, need, publish, run, start, until

OLD = BIN if CONTROL else earlier("DRIFTCAST_5574B7B")
must("issuer init issuer --stamp-bits 8", OLD)
shutil.copy("issuer/trust.json", ".")
must("device init gateway --trust trust.json", OLD)
publish("issuer", "rev", "one", program=OLD)
copy("issuer", "backup")
publish("issuer", "rev", "two", program=OLD)
must("issuer export issuer parcel", OLD)
must("device import gateway parcel", OLD)
copy("backup", "issuer")
start("issuer run issuer " + link(7001, 7002))
start("device run gateway --trust trust.json " + link(7002, 7001))
time.sleep(5)
publish("issuer", "rev", "three", "--urgent")
need(until(lambda: active("gateway", "rev") == "three", 30), "the new release did not arrive")
r = run("issuer status issuer")
done(r.returncode == 0, f"after publishing again, status exits {r.returncode} {last(r)}")
