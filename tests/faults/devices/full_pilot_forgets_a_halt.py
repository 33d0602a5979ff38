"""A pilot's disk is full when it hears that its rollout is halted. It says so. Then it is stopped, and starts out of reach.

It must still know of the halt, since it has 600 kB of cache to drop for a statement of 300 bytes. Instead it calls the halted
bundle `current`, reports no trouble, and passes `--max-age`. `--control` leaves out the restart.
"""

import os

from rigs.disks import CONTROL, active, device, done, fleet, issuer, must, need, private_mounts, publish, run, shown, stop, tmpfs, until, up
from rigs.verdicts import fill

private_mounts(), tmpfs("disk", "8m"), fleet()
general, staged = os.urandom(300_000), os.urandom(300_000)
publish("policy", general), publish("maps", os.urandom(300_000))
must("device init disk/t --trust trust.json")
sender, pilot = issuer(), device("disk/t", "--group=pilots")
need(until(lambda: active("disk/t", "policy") and active("disk/t", "maps"), 60), "no delivery")
publish("policy", staged, "--stage group:pilots")
need(until(lambda: active("disk/t", "policy") == staged, 60), "the pilot did not enter the stage")
until(lambda: False, 3)
fill("disk")
must("issuer rollback iss policy")
need(until(lambda: not shown("disk/t", "policy").get("rollout"), 60), "the pilot did not hear of the halt")
until(lambda: active("disk/t", "policy") == general, 8)
stop(sender)
if not CONTROL:
    stop(pilot), device("disk/t", "--group=pilots"), up("disk/t")
has_left = until(lambda: active("disk/t", "policy") == general, 3)
state, code = shown("disk/t", "policy")["state"], run("device status disk/t --max-age 1h").returncode
done(has_left or state != "current", f"it has left the halted bundle: {has_left}; the class is {state}, and --max-age exits with {code}")
