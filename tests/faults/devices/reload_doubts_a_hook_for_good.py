"""The disk is full for a moment, just as a hook succeeds. Later, with room again, the daemon reloads an unchanged config.
Right: `--max-age` still passes, or passes again soon. With --control the disk is never full.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.base import private_mounts
from rigs.reloads import configure, hang_up
from rigs.services import CONTROL, active, done, issuer, must, need, publish, run, start, tmpfs, until, write
from rigs.verdicts import fill

private_mounts()
tmpfs("disk", "2m")
hook = "rev=sh -c 'until test -e go; do sleep 0.1; done'"
configure("t.toml", data="disk/t", trust="iss/trust.json", link=[issuer()().split()[1]], hook=[hook])
check = lambda: run("device status disk/t --max-age 1h")
publish("deny 17")
must("device init --config t.toml")
truck = start("device run --config t.toml")
need(until(lambda: active(at="disk/t"), 30), "no bundle")
time.sleep(3)
filler = None if CONTROL else fill("disk")
write("go", "")
need(until(lambda: check().ok, 30), "the hook did not succeed")
if filler:
    os.remove(filler)
time.sleep(12)
hang_up(truck)
time.sleep(2)
until(lambda: check().ok, 45)
done(check().ok, f"after the reload, --max-age exits with {check().returncode} {check().last}")
