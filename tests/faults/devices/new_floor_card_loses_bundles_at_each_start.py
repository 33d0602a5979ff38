"""A truck's floor card is replaced with a blank one, and nobody runs `device init`. The truck recovers, takes a revocation, and passes
`--max-age`. It then restarts out of reach, with both disks intact. Right: the reported bundle is still active, or --max-age had failed.
With --control `device init` is run on the new card.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.disks import (
    CONTROL,
    active,
    device,
    done,
    fleet,
    issuer,
    must,
    need,
    private_mounts,
    publish,
    run,
    sh,
    shown,
    stop,
    tmpfs,
    until,
    up,
)

private_mounts(), tmpfs("card", "16m"), fleet(), publish("rev", "deny 1")
office = issuer()
must("device init t --trust trust.json --floor card")
truck = device("t", "--floor=card")
need(until(lambda: active("t", "rev"), 60), "no delivery")
stop(truck), sh("umount card && mount -t tmpfs -o size=16m disk card")
need(not os.listdir("card"), "the card is not blank")
CONTROL and must("device init t --trust trust.json --floor card")
truck = device("t", "--floor=card")
up("t"), publish("rev", "deny 17", "--urgent")
need(until(lambda: active("t", "rev") == b"deny 17", 150), "the truck did not recover")
passed = until(lambda: run("device status t --max-age 1h").returncode == 0, 10)
stop(office), stop(truck)
device("t", "--floor=card"), up("t")
is_kept = until(lambda: active("t", "rev") == b"deny 17", 10)
done(is_kept or not passed, f"--max-age passed: {passed}; after the restart the truck has {active('t', 'rev')}, and is {shown('t', 'rev').get('state')}")
