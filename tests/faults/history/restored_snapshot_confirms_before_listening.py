"""An issuer revokes, and only its gateway hears of that. Its whole disk is then restored from a snapshot, and it boots while the gateway is down.
Right: an outpost on its beam gets no confirmation of the revoked bundle, before or after the gateway returns. A boot without a restore
holds heartbeats up only until a neighbour is heard, or the operator resumes. With --control nothing is restored."""

import json
import os
import time

from rigs.disks import private_mounts, sh
from rigs.offices import CONTROL, active, done, link, must, need, publish, run, start, stop, until


def boot(beam="--link=udp://127.0.0.1:0?peer=127.0.0.1:7403&direction=send"):
    open("boot_id", "w").write(os.urandom(16).hex() + "\n")
    return start(f"issuer run disk/iss {link(7401, 7402)} {beam}"), time.time()


def is_confirmed_since(moment):
    age_s = json.loads(run("device status outpost --json").stdout)["classes"]["rev"]["confirmed_age_s"]
    return age_s is not None and age_s < time.time() - moment


gateway = lambda: start(f"device run gateway --trust trust.json {link(7402, 7401)}")
private_mounts()
sh("mkdir disk && truncate -s 64M image && mkfs.ext4 -q -I 256 image && mount -o loop image disk")
sh("touch boot_id && mount --bind boot_id /proc/sys/kernel/random/boot_id")
must("issuer init disk/iss --stamp-bits 8"), publish("disk/iss", "rev", "allow 17"), sh("cp disk/iss/trust.json .")
must("device init gateway --trust trust.json"), must("device init outpost --trust trust.json")
start("device run outpost --trust trust.json --link=udp://127.0.0.1:7403?direction=receive")
issuer, _ = boot()
need(until(lambda: active("outpost", "rev"), 30), "the beam brought nothing")
stop(issuer)

issuer, booted = boot()
time.sleep(2), must("issuer resume disk/iss")
until(lambda: is_confirmed_since(booted), 30) or done(False, "nothing is confirmed after `issuer resume`")
stop(issuer), sh("umount disk && cp image snapshot && mount -o loop image disk")
if not CONTROL:
    publish("disk/iss", "rev", "deny 17", "--urgent")
    must("issuer export disk/iss parcel"), must("device import gateway parcel")
    sh("umount disk && mount -o loop snapshot disk")

issuer, booted = boot()
time.sleep(4)
gateway()
is_confirmed = until(lambda: is_confirmed_since(booted) and active("outpost", "rev") == "allow 17", 40 if CONTROL else 12)
stop(issuer), sh("umount disk")
done(bool(is_confirmed) == CONTROL, f"the old bundle is confirmed after the boot: {is_confirmed}")
