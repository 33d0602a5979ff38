"""Right: a rotation without --abandon-twin heals twins, or waits for their signatures, or leaves the alarm on.

A gateway has a twin root that asks for two signatures. The operator runs `rotate --abandon-twin` without the root key, which fails with
"the keys have not changed". Then the second holder turns up, and the operator rotates without the flag. With --control the failed
command is left out. Both runs give the keys one at a time, as the command asks for them.
Usage: failed_abandon_twin_strands_trucks_in_silence.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.offices import CONTROL, active, copy, done, key, link, must, need, publish, run, start, until

must("issuer init A --stamp-bits 8")
shutil.move(key("A", "root"), "root.key")
shutil.copy("root.key", "spare.key")
publish("A", "revocations", "deny 1")
must("device init gateway --trust A/trust.json")
start("device run gateway --trust A/trust.json " + link(7002, 7001))
copy("A", "twin")
second = must("issuer keygen second.key").stdout.strip()
must(f"issuer rotate twin --key spare.key --key second.key --unheard --add-root-key {second} --new-threshold 2")
publish("twin", "revocations", "deny 2", "--urgent")
must("issuer export twin parcel")
must("device import gateway parcel")
must("issuer rotate A --key root.key")
start("issuer run A " + link(7001, 7002))
need(until(lambda: "two roots" in run("issuer status A").stderr, 200), "the twin was not reported")
if not CONTROL:
    need(run("issuer rotate A --abandon-twin").returncode == 1, "the rotation without a key did not fail")
r = run("issuer rotate A --key root.key")
if r.returncode != 0:
    must("issuer sign A/next-root --key second.key --key root.key")
    must("issuer accept A A/next-root")
publish("A", "revocations", "deny 17", "--urgent")
has = until(lambda: active("gateway", "revocations") == "deny 17", 70)
status = run("issuer status A").returncode
done(has or status != 0, f"rotate exits {r.returncode}, the gateway has {active('gateway', 'revocations')!r}, and issuer status exits {status}")
