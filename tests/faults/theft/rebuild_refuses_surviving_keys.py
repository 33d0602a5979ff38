"""Right: a lost issuer is rebuilt from any trust.json of the fleet. "If the release and heartbeat keys survived, give each to `join`
with --key, and skip the rotation." The trust.json is a gateway's, from before the last rotation, and the gateway is within reach.
With --control it is the newest. Usage: rebuild_refuses_surviving_keys.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.offices import (
    CONTROL,
    active,
    done,
    key,
    last,
    link,
    must,
    need,
    publish,
    remove,
    run,
    start,
    stop,
    until,
)

must("issuer init issuer --stamp-bits 8")
shutil.copy("issuer/trust.json", "saved.json")
must("device init gateway --trust saved.json")
must("issuer rotate issuer")
publish("issuer", "rev", "deny 1")
if CONTROL:
    shutil.copy("issuer/trust.json", "saved.json")
for role in ("release", "heartbeat"):
    shutil.copy(key("issuer", role), f"{role}.key")
daemon = start("issuer run issuer " + link(7001, 7002))
start("device run gateway --trust saved.json " + link(7002, 7001))
need(until(lambda: active("gateway", "rev") == "deny 1", 30), "the first release did not arrive")
stop(daemon)
remove("issuer", "issuer.floor")
joined = run("issuer join issuer --trust saved.json --key release.key --key heartbeat.key")
if joined.returncode:
    done(False, f"join: {last(joined)}")
start("issuer run issuer " + link(7001, 7002))
until(lambda: '"doubt":"none"' in run("issuer status issuer --json").stdout, 30)
publish("issuer", "rev", "deny 1 17", "--urgent")
done(until(lambda: active("gateway", "rev") == "deny 1 17", 30), f"the gateway has {active('gateway', 'rev')!r}")
