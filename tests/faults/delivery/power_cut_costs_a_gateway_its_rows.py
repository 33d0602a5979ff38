"""A gateway has had an idle truck for ten seconds when it loses power. A revocation is published before it is back.
Right: it pushes that at once, long before the truck's next keepalive. With --control the disk is synced before the cut.
Usage: power_cut_costs_a_gateway_its_rows.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.disks import CONTROL, active, device, done, fleet, issuer, mounts, must, need, private_mounts, publish, sh, start, until


def gateway():
    return device("disk/gw", "--link=udp://127.0.0.1:7402")


private_mounts()
sh("truncate -s 32M img && mkfs.ext4 -q img && mkdir disk && mount -o loop img disk")
mounts.append(os.path.abspath("disk"))
fleet()
publish("rev", "allow all")
issuer()
for name in ("disk/gw", "truck"):
    must(f"device init {name} --trust trust.json")
running = gateway()
start("device run truck --trust trust.json --link=udp://127.0.0.1:0?peer=127.0.0.1:7402&confirm=15m&nat=10m")
need(until(lambda: active("truck", "rev") == b"allow all", 20), "no first delivery")
time.sleep(10)  # By then the truck's link has closed, and its early keepalives are over.
running.kill()
running.wait()
# A copy of the image lacks whatever the file system has not written yet.
sh("sync -f disk && " * CONTROL + "cp img next && umount disk && mv next img && mount -o loop img disk")
publish("rev", "DENY", "--urgent")
gateway()
has_come = until(lambda: active("truck", "rev") == b"DENY", 30)
done(has_come, f"after the gateway's power cut, its truck {'has' if has_come else 'lacks'} the revocation")
