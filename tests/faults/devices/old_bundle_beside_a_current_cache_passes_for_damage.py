"""Only a truck's `active/` is restored, from before two revocations, so its cache no longer knows that bundle.
Its disk then turns read-only.
Right: the daemon is never ready while programs can read the revoked bundle. With --control the backup is from after the revocations."""

from rigs.disks import CONTROL, active, device, done, fleet, must, need, private_mounts, publish, sh, status, tmpfs, until


def deliver(data):
    publish("rev", data, "--urgent"), must("issuer export iss parcel"), must("device import disk/t parcel")


def is_ready():
    return status("disk/t")["daemon"] == "running"


private_mounts(), tmpfs("disk", "16m"), fleet(), must("device init disk/t --trust trust.json")
deliver("allow 16"), deliver("allow 17"), sh("tar cf backup.tar disk/t/active")
deliver("allow 18"), deliver("allow 19")
CONTROL and sh("tar cf backup.tar disk/t/active")
sh("tar xf backup.tar && mount -o remount,ro disk")
daemon = device("disk/t")
need(until(lambda: is_ready() or daemon.poll() is not None, 90), "the daemon neither started nor ended")
done(is_ready() == CONTROL, f"the daemon's exit status is {daemon.poll()}, and active/ has {active('disk/t', 'rev')}")
