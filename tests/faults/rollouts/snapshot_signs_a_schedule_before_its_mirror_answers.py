"""An issuer is restored from a whole-disk snapshot after the date of a schedule that it had halted. Its mirror has the halt, and
cannot be read at first. Right: the cancelled bundle is not released, `issuer status` fails, and a new truck gets the general
bundle from the mirror, and then a revocation. With --control the mirror can be read at once."""

import datetime
import os
import time

from rigs.base import read
from rigs.disks import private_mounts, sh
from rigs.mirrors import LINK, serve
from rigs.offices import CONTROL, active, done, must, need, publish, run, start, stop, until


def has_logged(*words):
    return any(word in read("iss.log").decode() for word in words)


private_mounts()
sh("mkdir disk && truncate -s 64M image && mkfs.ext4 -q -I 256 image && mount -o loop image disk")
must("issuer init disk/iss --stamp-bits 8"), publish("disk/iss", "rev", "general")
date = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=40)
publish("disk/iss", "rev", "cancelled", f"--not-before {date:%Y-%m-%dT%H:%M:%SZ}")
sh("cp disk/iss/trust.json . && umount disk && cp image snapshot && mount -o loop image disk")
must("issuer rollback disk/iss rev")
issuer = start("issuer run disk/iss --mirror mirror")
need(until(lambda: read("mirror/head"), 30), "the mirror lacks the halt")
stop(issuer), sh("umount disk && mount -o loop snapshot disk")
time.sleep(max(0, date.timestamp() + 1 - time.time()))

if not CONTROL:
    sh("mv mirror/head head && ln -s head mirror/head")
issuer = start("issuer run disk/iss --mirror mirror")
if not CONTROL:
    need(until(lambda: has_logged("has come", "a mirror has not been read"), 40), "the date was not noticed")
    os.replace("head", "mirror/head")
until(lambda: has_logged("has come", "signed elsewhere", "has a conflict"), 40)
is_released, status = has_logged("has come"), run("issuer status disk/iss")
serve(), must("device init van --trust trust.json"), start(f"device run van --trust trust.json --link {LINK}?poll=1s")
until(lambda: active("van", "rev"), 30)
first = active("van", "rev")
publish("disk/iss", "rev", "revocation", "--urgent", how=run)
is_revoked = until(lambda: active("van", "rev") == "revocation", 30)
stop(issuer), sh("umount disk")
done(
    not is_released and status.returncode and first == "general" and is_revoked,
    f"released: {is_released}; status exits with {status.returncode}; the van ran {first!r}, and got the revocation: {is_revoked}",
)
