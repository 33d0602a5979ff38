"""Right: after `revoke --overrule`, a class that the thief made is named by `revoke` or `issuer status` once a gateway has it, and can be retired.

The thief gives a new class to a gateway while the issuer's daemon is down. The operator revokes, and starts the daemon, which talks to that gateway.
With --control the daemon is up before the revocation.
Usage: thiefs_unheard_class_outlives_revoke.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.offices import CONTROL, active, done, key, last, link, must, need, publish, run, start, until

must("issuer init A --stamp-bits 8")
shutil.move(key("A", "root"), "root.key")
publish("A", "revocations", "deny 1")
shutil.copy("A/trust.json", "trust.json")
must(f"issuer join thief --trust trust.json --key {key('A', 'release')}")
publish("thief", "permits", "allow the thief", "--urgent")
must("issuer export thief loot")
must("device init gateway --trust trust.json")
must("device import gateway loot")
start("device run gateway --trust trust.json " + link(7002))
if CONTROL:
    start("issuer run A " + link(7001, 7002))
    need(until(lambda: run("issuer status A").returncode, 30), "no alarm")
revoke = run("issuer revoke A --key root.key --overrule")
if not CONTROL:
    start("issuer run A " + link(7001, 7002))
publish("A", "revocations", "deny 17", "--urgent")
need(until(lambda: active("gateway", "revocations") == "deny 17", 30), "the gateway did not follow")
is_named = until(lambda: "permits" in run("issuer status A").stderr, 10)
status, retire = run("issuer status A"), run("issuer retire A permits --urgent")
is_gone = until(lambda: not active("gateway", "permits"), 5)
done(
    is_named and is_gone,
    f"revoke exits {revoke.returncode}, status {status.returncode} and retire {retire.returncode} ({last(retire)[:80]}); "
    f"the gateway has {active('gateway', 'permits')!r}",
)
