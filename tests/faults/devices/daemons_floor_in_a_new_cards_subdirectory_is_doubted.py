"""A truck's floor card is replaced with a blank one, and the daemon makes a new floor in a subdirectory of it. It gets a revocation.
Right: `--max-age` passes, and the truck still has its bundle after a restart out of reach. With --control `device init` makes the floor."""

from rigs.disks import (
    CONTROL,
    DIR,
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
    sh,
    stop,
    until,
    up,
)

FLOOR = "--floor=card/driftcast"


def deliver(data):
    publish("rev", data, "--urgent")
    daemon = device("t", FLOOR)
    need(until(lambda: active("t", "rev") == data, 150), "no delivery")
    return daemon


def insert(image):
    sh(f"mkdir -p card && truncate -s 16M {image} && mkfs.ext4 -q {image} && mount -o loop {image} card")


private_mounts(), insert("first"), mounts.append(f"{DIR}/card"), fleet()
source = issuer()
must(f"device init t --trust trust.json {FLOOR}")
stop(deliver(b"deny 1"))
sh("umount card"), insert("second")
CONTROL and must(f"device init t --trust trust.json {FLOOR}")
daemon = deliver(b"deny 2")
passes = until(lambda: run(f"device status t {FLOOR} --max-age 1h").returncode == 0, 10)
stop(daemon), stop(source), device("t", FLOOR), up("t")
is_kept = until(lambda: active("t", "rev") == b"deny 2", 10)
done(passes and is_kept, f"--max-age passes: {passes}; the bundle is active after a restart: {is_kept}")
