"""Right: after `revoke --overrule` a truck does not keep a thief's bundle of a delegated class while every command and status passes.

docs/runbooks.md: `--overrule` puts every class back unless it is delegated. The issuer's key is stolen, and the thief gives
a truck that is away a bundle of the delegated class. The operator overrules. The truck returns to the gateway, and takes the new root. The issuer's and
the delegate's daemons run throughout. With --control the truck returns before the revocation. AT=gateway robs the gateway while the issuer is down.
Usage: overrule_leaves_thief_in_delegated_class.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import os
import shutil

from rigs.offices import CONTROL, active, done, key, link, must, need, publish, run, start, stop, until

AT = os.environ.get("AT", "truck")
must("issuer init A --stamp-bits 8")
shutil.move(key("A", "root"), "root.key")
must(f"issuer rotate A --key root.key --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
publish("A", "revocations", "deny 1")
shutil.copy("A/trust.json", "trust.json")
must("issuer join M --trust trust.json --key maps.key")
publish("M", "maps", "the delegate's", "--urgent")
for name in ("gateway", "truck"):
    must(f"device init {name} --trust trust.json")
start("device run gateway --trust trust.json " + link(7002))
lines = ["issuer run A " + link(7001, 7002), "issuer run M " + link(7003, 7002), "device run truck --trust trust.json " + link(7004, 7002)]
daemons = [start(line) for line in lines]
need(until(lambda: active("truck", "maps") and "maps version" in run("issuer status A").stdout, 30), "the fleet did not start")
away = [2] if AT == "truck" else [0, 1]
[stop(daemons[n]) for n in away]

must(f"issuer join thief --trust trust.json --key {key('A', 'release')}")
publish("thief", "maps", "the thief's", "--urgent")
must("issuer export thief loot")
must(f"device import {AT} loot")
if CONTROL:
    [start(lines[n]) for n in away]
    need(until(lambda: run("issuer status A").returncode, 30), "no alarm")
revoke = run("issuer revoke A --key root.key --overrule")
if not CONTROL:
    [start(lines[n]) for n in away]
need(until(lambda: json.loads(must(f"device status {AT} --json").stdout)["epoch"] == 3, 30), "the new root did not arrive")


def exits():
    return [revoke.returncode] + [run(it).returncode for it in ("issuer status A", "issuer status M", f"device status {AT} --max-age 1h")]


is_right = until(lambda: any(exits()) or active(AT, "maps") == "the delegate's", int(os.environ.get("WAIT", 15)))
state = json.loads(must(f"device status {AT} --json").stdout)["classes"]["maps"]["state"]
done(is_right, f"the {AT} has {active(AT, 'maps')!r} as {state}; revoke, the issuer's and the delegate's status and --max-age exit {exits()}")
