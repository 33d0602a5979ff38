"""Right: a routine publication is refused while the class has an urgent release that was only heard from the fleet.
An issuer with no bucket is restored from a backup that lacks a revocation, and hears it from its gateway. Before any person has looked, the
scheduled job publishes its list, which lacks the revocation. The job must fail, or the gateway keep the revocation, or status fail.
With --control the job runs before the issuer has heard the gateway."""

import shutil
import time

from rigs.offices import CONTROL, active, copy, done, link, must, publish, remove, run, start, until

must("issuer init issuer --stamp-bits 8")
publish("issuer", "revocations", "deny 17")
copy("issuer", "backup")
shutil.copy("issuer/trust.json", "trust.json")
must("device init gateway --trust trust.json")
publish("issuer", "revocations", "deny 17 18", "--urgent")
must("issuer export issuer parcel")
must("device import gateway parcel")
copy("backup", "issuer")
remove("issuer.floor")
job = lambda: publish("issuer", "revocations", "deny 17 99", how=run)
early = CONTROL and job()
start("issuer run issuer " + link(7001, 7002))
start("device run gateway --trust trust.json " + link(7002, 7001))
time.sleep(10)
made = early or job()
until(lambda: run("issuer status issuer").returncode, 15)
code, has = run("issuer status issuer").returncode, active("gateway", "revocations")
done(code == 1 or has == "deny 17 18", f"the job exits {made.returncode}; the gateway had 'deny 17 18' and now has {has!r}; status exits {code}")
