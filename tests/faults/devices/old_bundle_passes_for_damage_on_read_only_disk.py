"""A truck's data is restored from a backup that left out `cache/`, after a revocation. Its disk then turns read-only.
Right: the daemon is never ready while programs can read the revoked bundle in `active/`. With --control the backup is whole."""

import http.client

from rigs.disks import CONTROL, active, device, done, fleet, must, need, private_mounts, publish, sh, tmpfs, until


def is_ready():
    try:
        client = http.client.HTTPConnection("127.0.0.1", 7500, timeout=10)
        client.request("GET", "/health")
        return client.getresponse().status == 200
    except (OSError, http.client.HTTPException):
        return False


def deliver(data):
    publish("rev", data, "--urgent"), must("issuer export iss parcel"), must("device import disk/t parcel")


private_mounts(), tmpfs("disk", "16m"), fleet(), must("device init disk/t --trust trust.json")
deliver("allow 17")
sh("tar cf backup.tar " + ("" if CONTROL else "--exclude=cache") + " disk/t")
deliver("DENY  17")
sh("rm -r disk/t && tar xf backup.tar && mount -o remount,ro disk")
daemon = device("disk/t", "--api=7500")
need(until(lambda: is_ready() or daemon.poll() is not None, 90), "the daemon neither started nor ended")
done(not is_ready(), f"the daemon's exit status is {daemon.poll()}, and active/ has {active('disk/t', 'rev')}")
