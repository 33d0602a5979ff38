"""After a theft, the operator revokes the keys, points a cut-off truck's `trust` setting at the new file, and reloads. The thief's parcel
then reaches the truck. Right: the reload takes the new keys, or status says that it was refused, as for other settings that need a
restart. With --control the truck is restarted instead.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.reloads import configure, hang_up
from rigs.services import CONTROL, active, done, must, need, publish, run, start, status, stop, until
from rigs.verdicts import verdict


def boot():
    daemon = start("device run --config t.toml")
    need(until(lambda: status()["daemon"] == "running", 30), "the daemon did not start")
    return daemon


must("issuer init iss --stamp-bits 8")
publish("deny 17\n")
shutil.copy("iss/trust.json", "old.json")
configure("t.toml", data="t", trust="old.json")
for line in ("device init --config t.toml", "issuer export iss stick", "device import t stick"):
    must(line)
truck = boot()
shutil.copytree("iss", "thief")
run("issuer revoke iss")
shutil.copy("iss/trust.json", "new.json")
configure("t.toml", data="t", trust="new.json")
if CONTROL:
    stop(truck)
    truck = boot()
hang_up(truck)
is_refused = bool(until(lambda: status()["refused_reload"], 3))
publish("allow all\n", flags="--urgent", at="thief")
run("issuer export thief stick")
run("device import t stick")
is_thiefs = active() == b"allow all\n"
done(is_refused or not is_thiefs, f"the reload was refused: {is_refused}; the epoch is {status()['epoch']}; the thief's bundle is active: {is_thiefs}; --max-age exits with {verdict()}")
