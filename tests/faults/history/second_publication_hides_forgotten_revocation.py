"""Right: as forgotten_revocation_undone_in_silence, but one routine job follows the `--unheard` publication before the wire
is back. The gateway must keep the revocation, or `issuer status` must fail once it is a neighbour. --control runs no such job."""

import shutil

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
publish("issuer", "revocations", "deny 17", "--unheard")
if not CONTROL:
    publish("issuer", "revocations", "deny 17 99")
must("issuer export issuer parcel")
run("device import gateway parcel")
start("issuer run issuer " + link(7001, 7002))
start("device run gateway --trust trust.json " + link(7002, 7001))
until(lambda: run("issuer status issuer").returncode, 70)
code, has = run("issuer status issuer").returncode, active("gateway", "revocations")
done(code == 1 or has == "deny 17 18", f"the gateway had 'deny 17 18' and now has {has!r}; status exits {code}")
