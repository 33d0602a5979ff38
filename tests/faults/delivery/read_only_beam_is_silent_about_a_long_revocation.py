"""A gateway with a read-only disk beams a revocation of 90 kB, which the reserve of `budget=1MB` cannot finish.
Right: a truck that listens learns within ten minutes that its bundle is out of date. In the control the disk can be written."""

import os

from rigs.disks import private_mounts, tmpfs
from rigs.wires import CONTROL, device, done, fleet, need, publish, run, status, until

CLASSES = {"bans", "rev"}
private_mounts(), tmpfs("disk", "8m"), fleet()
for name in CLASSES:
    publish(name, os.urandom(90_000), "--urgent")
run("issuer export iss parcel"), run("device init disk/gw --trust trust.json"), run("device import disk/gw parcel")
os.symlink("disk/gw", "gw")
need(CONTROL or os.system("mount -o remount,ro disk") == 0, "the disk stays writable")
device("truck", "udp://127.0.0.1:7401?direction=receive")
need(until(lambda: status("truck")["daemon"] == "running", 60), "no start")
device("gw", "udp://127.0.0.1:7400?peer=127.0.0.1:7401&direction=send&rate=50kbit&budget=1MB")
knows = until(lambda: set(status("truck")["classes"]) == CLASSES, 600)
done(knows, f"the truck has heard of {list(status('truck')['classes'])}")
