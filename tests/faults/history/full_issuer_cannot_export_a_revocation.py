"""A revocation is published, and the issuer's disk then fills. The operator writes a parcel to a stick, as in runbook 1.

A full disk may only refuse publications and stop heartbeats, so the parcel must carry the revocation. Instead `export` fails
for want of its heartbeat, and writes nothing. `--control` leaves the disk room.
"""

from rigs.disks import private_mounts, tmpfs
from rigs.offices import CONTROL, active, done, last, must, publish, run
from rigs.verdicts import fill

private_mounts(), tmpfs("disk", "2m")
must("issuer init disk/iss --stamp-bits 8"), must("device init t --trust disk/iss/trust.json")
publish("disk/iss", "rev", "deny 17", "--urgent")
if not CONTROL:
    fill("disk")
r = run("issuer export disk/iss parcel")
run("device import t parcel")
done(active("t", "rev") == "deny 17", f"export exited with {r.returncode}, and the truck has {active('t', 'rev')!r}. {last(r)}")
