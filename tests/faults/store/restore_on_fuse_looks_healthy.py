"""A truck has both its data and its floor on exFAT under FUSE, which keeps no inode numbers. Both are restored from before a revocation.
Right: `--max-age` fails and says why, whether or not the daemon runs. With --control only the floor is there, nothing is restored, and it passes."""

import os

from rigs.disks import CONTROL, active, device, done, fleet, mounts, must, private_mounts, publish, run, sh, up

DATA = "t" if CONTROL else "card/t"


def deliver(data):
    publish("rev", data, "--urgent"), must("issuer export iss parcel"), must(f"device import {DATA} parcel")


def is_judged_rightly():
    probe = run(f"device status {DATA} --max-age 1h")
    return probe.returncode == 0 if CONTROL else probe.returncode == 2 and "FUSE" in probe.stdout + probe.stderr


private_mounts()
sh("mkdir card && truncate -s 32M img && mkfs.exfat img && mount -t exfat-fuse -o loop img card")
mounts.append(os.path.abspath("card"))
fleet(), must(f"device init {DATA} --floor card/floor --trust trust.json")
deliver("allow 17"), sh("cp -r card backup"), deliver("DENY 17")
CONTROL or sh("rm -r card/* && cp -r backup/. card")
while_stopped = is_judged_rightly()
device(DATA, peer=None), up(DATA)
done(while_stopped and is_judged_rightly(), f"it runs {active(DATA, 'rev')}; judged rightly while stopped: {while_stopped}")
