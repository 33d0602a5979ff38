"""The floor is on a card of its own, mounted on a read-only root. The card drops out while the daemon runs.
Right: `floor_trouble` is 1, since the next start will be `waiting`. With --control the mount point can be written.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.base import private_mounts
from rigs.services import CONTROL, active, done, metric, mounts, must, need, port, publish, start, stop, tmpfs, until
from rigs.verdicts import any_alert

private_mounts()
tmpfs("root", "1m")
tmpfs("root/card", "1m")
must("issuer init iss --stamp-bits 8")
publish("deny 17\n")
for line in ("device init t --trust iss/trust.json --floor root/card", "issuer export iss stick", "device import t stick"):
    must(line)
api = port()


def boot():
    daemon = start(f"device run t --trust iss/trust.json --floor root/card --api {api}")
    need(until(lambda: metric(api, "epoch"), 30), "the daemon did not start")
    return daemon


truck = boot()
need(active() and metric(api, "floor_trouble") == 0, "the truck is not sound")
need(CONTROL or os.system("mount -o remount,ro root") == 0, "cannot remount")
need(os.system(f"umount -l {mounts.pop()}") == 0, "cannot unmount")
warned, fires = until(lambda: metric(api, "floor_trouble"), 30), any_alert(api)
stop(truck)
boot()
done(warned or active(), f"floor_trouble was {warned}, and an alert fired: {fires}; after the next start the bundle is {active()}")
