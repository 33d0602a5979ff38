"""A truck asks its gateway for heartbeats by `confirm`, as any with a budget of up to 5MB does. It takes a delegated class, and the
daemons of the issuer and of the delegate both run. The gateway itself has both classes confirmed each minute.
Right: with `confirm=1m`, a `--max-age` of 200 s passes on the truck too. --control leaves `confirm` out.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.offices import CONTROL, active, done, last, link, must, need, publish, run, start, until

must("issuer init iss --stamp-bits 8")
must(f"issuer rotate iss --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
must("issuer join office --trust iss/trust.json --key maps.key")
publish("office", "maps", "first", "--urgent"), publish("iss", "routes", "first")
start(f"issuer run iss {link(7400)}"), start(f"issuer run office {link(7403)}")
for name in ("gateway", "truck"):
    must(f"device init {name} --trust iss/trust.json")
start(f"device run gateway --trust iss/trust.json {link(7402)}?rate=50Mbit {link(0, 7400, 7403)}")
start(f"device run truck --trust iss/trust.json {link(0, 7402)}" + ("" if CONTROL else "&confirm=1m"))
need(until(lambda: active("truck", "maps") and active("truck", "routes"), 120), "the truck has no bundles")

verdict = lambda name: time.sleep(1) or run(f"device status {name} --max-age 200s")
# Whatever came with the first greeting grows older than the limit.
time.sleep(215)
ok = until(lambda: verdict("truck").returncode == 0, 90)
need(verdict("gateway").returncode == 0, "the gateway's own classes are not confirmed")
done(ok, f"--max-age 200s passes on the gateway; on its truck: {ok}. {last(verdict('truck'))}")
