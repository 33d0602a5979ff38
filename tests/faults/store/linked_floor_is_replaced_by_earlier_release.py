"""A truck is backed up by hard links. It goes back to release 3f2bd40, takes a revocation, and is upgraded again. Then the backup is restored.
Right: it keeps its bundle through both changes of release, and after the restore it waits until it is adopted.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.disks import active, done, fleet, must, publish, sh, shown

EARLIER = os.environ["DRIFTCAST_3F2BD40"]
RESTORES = [
    "rm -r lib && mv backup lib",
    "rm -r lib && cp -al backup lib",
    "rm -r lib/t && cp -al backup/t lib && ln -f backup/t.floor/floor-? lib/t.floor",
]
faults = []


def keeps(name, content, story):
    if shown(name, "rev")["state"] != "current" or active(name, "rev") != content:
        faults.append(f"{story} cost the bundle")


def release(content):
    publish("rev", content, "--urgent")
    must(f"issuer export iss {content}")


fleet()
must("device init lib/t --trust trust.json")
for number, restore in enumerate(RESTORES):
    release(f"allow{number}")
    must(f"device import lib/t allow{number}")
    sh("rm -rf backup && cp -al lib backup")
    release(f"deny{number}")
    sh(f"{EARLIER} device import lib/t deny{number}")
    must(f"device import lib/t deny{number}")
    keeps("lib/t", b"deny%d" % number, "an upgrade")
    sh(restore)
    if shown("lib/t", "rev")["state"] != "waiting":
        faults.append(f"`{restore}` was believed")
    must("device adopt lib/t")
    must(f"device import lib/t deny{number}")
    keeps("lib/t", b"deny%d" % number, "an adoption")
must("device adopt lib/t --image")
sh("cp -al lib one && cp -al lib other")
release("last")
for name in "one", "other":
    must(f"device import {name}/t last")
for name in "other", "clone":
    if name == "clone":
        sh("cp -al one clone")
        must("device adopt one/t"), must("device adopt clone/t")
    release(name + "s")
    sh(f"{EARLIER} device import {name}/t {name}s")
    must(f"device import {name}/t {name}s")
    keeps("one/t", b"last", f"an upgrade of the linked truck `{name}`")
done(not faults, "; ".join(faults) or "a backup of hard links is noticed, although an earlier release replaced its floor")
