"""A truck's image holds DATA and its floor, made by `device init` in the image's own root, which is read-only with an overlay in RAM. Lasting
storage is bound over the floor's path from a tree that mirrors the root, as /persist/var/lib/... or /writable/system-data/var/lib/... do.
Its first boot runs `device init` there.
Right: after the next boots it still has that floor, and takes the current release from a parcel. In the control the source has another name.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.disks import (
    CONTROL,
    active,
    device,
    done,
    fleet,
    issuer,
    mounts,
    must,
    need,
    private_mounts,
    publish,
    run,
    shown,
    stop,
    tmpfs,
    until,
    up,
)


def sh(line):
    need(os.system(line) == 0, line)


def boot(n):
    tmpfs(f"ram{n}", "32m")
    sh(f"mkdir ram{n}/u ram{n}/w && mount -t overlay none -o lowerdir=image,upperdir=ram{n}/u,workdir=ram{n}/w root")
    mounts.append(os.path.abspath("root"))
    if n == 0:
        must("device init root/t --trust trust.json --floor card")
    daemon = device("root/t", "--floor=card")
    up("root/t")
    return daemon


def halt(daemon):
    stop(daemon)
    sh("umount " + mounts.pop())


private_mounts()
tmpfs("flash", "16m")
source = "flash/floor" if CONTROL else "flash/persist" + os.path.abspath("card")
sh(f"mkdir -p image root card {source}")
fleet()
must("device init image/t --trust trust.json --floor card")
sh(f"mount --bind {source} card")
mounts.append(os.path.abspath("card"))
seen = []
for n in (0, 2):
    i, d = issuer(), boot(n)
    time.sleep(2)
    publish("rev", f"deny {n}", "--urgent")
    need(until(lambda: active("root/t", "rev") == b"deny %d" % n, 150), "no delivery")
    time.sleep(3)
    must(f"issuer export iss parcel{n}")
    halt(d)
    stop(i)
    time.sleep(2)
    d = boot(n + 1)
    r = run(f"device import root/t parcel{n}")
    seen.append((r.returncode, shown("root/t", "rev").get("state"), active("root/t", "rev")))
    halt(d)
done(all(it[2] for it in seen), f"(import's exit, state, bundle) after two reboots: {seen}; card: {os.listdir('card')}")
