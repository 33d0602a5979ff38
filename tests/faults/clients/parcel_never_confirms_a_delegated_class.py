"""A van is fed by parcels from a gateway, on which the daemons of the issuer and of a delegate confirm both their classes.

A parcel has only the issuer's heartbeat. So the van's delegated class is never confirmed, and fails `--max-age` straight after
an import. Right: the van passes as the gateway does. `--control` gives the van a wire to the gateway for a moment.
"""

import time

from rigs.offices import CONTROL, active, done, last, link, must, need, publish, run, start, until

must("issuer init iss --stamp-bits 8")
must(f"issuer rotate iss --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
must("issuer join office --trust iss/trust.json --key maps.key")
publish("office", "maps", "first", "--urgent"), publish("iss", "routes", "first")
for name in ("gateway", "van"):
    must(f"device init {name} --trust iss/trust.json")
time.sleep(35)
start(f"issuer run iss {link(7400)}"), start(f"issuer run office {link(7403, 7400)}")
start(f"device run gateway --trust iss/trust.json {link(7402, 7400, 7403)}")
verdict = lambda name: run(f"device status {name} --max-age 30s")
need(until(lambda: active("gateway", "maps") and verdict("gateway").returncode == 0, 90), "the gateway is not confirmed")

must("device export gateway parcel"), must("device import van parcel")
if CONTROL:
    start(f"device run van --trust iss/trust.json {link(0, 7402)}")
ok = until(lambda: verdict("van").returncode == 0, 5)
need(verdict("gateway").returncode == 0, "the gateway's own confirmation has grown old")
done(ok, f"--max-age 30s passes on the gateway; on the van: {ok}. {last(verdict('van'))}")
