"""A truck is evicted, and the issuer's whole disk is restored from before that. It hears the eviction from a gateway, takes that for a theft, and is told to revoke.
Right: the evicted truck cannot read the next secret release. With --control nothing is restored."""

from rigs.disks import private_mounts, sh
from rigs.offices import CONTROL, active, done, key, link, must, need, publish, run, start, stop, until

private_mounts()
sh("mkdir disk && truncate -s 64M image && mkfs.ext4 -q -I 256 image && mount -o loop image disk")
must("issuer init disk/iss --stamp-bits 8"), must("issuer device-key disk/iss 17 truck.key"), sh("cp disk/iss/trust.json .")
must("device init stolen --trust trust.json --key truck.key"), must("device init gateway --trust trust.json")
publish("disk/iss", "drivers", "alice", "--secret"), sh("umount disk && cp image snapshot && mount -o loop image disk")
must("issuer evict disk/iss 17"), must("issuer export disk/iss parcel"), run("device import gateway parcel")
if not CONTROL:
    sh("umount disk && mount -o loop snapshot disk")
    start(f"device run gateway --trust trust.json {link(7000)}")
    issuer = start(f"issuer run disk/iss {link(7001, 7000)}")
    need(until(lambda: "suspected theft" in run("issuer status disk/iss").stderr, 150), "the issuer has not heard the eviction")
    stop(issuer)
revoked = run(f"issuer revoke disk/iss --key {key('disk/iss', 'root')}")
need(revoked.returncode == 0 or "the keys have changed" in revoked.stderr, revoked.stderr)
published = publish("disk/iss", "drivers", "bob", "--urgent --secret", how=run)
run("issuer export disk/iss parcel"), run("device import stolen parcel"), sh("umount disk")
done(active("stolen", "drivers") != "bob", f"publish exits with {published.returncode}, and the evicted truck reads {active('stolen', 'drivers')}")
