"""A gateway outside a stage carries the staged bundle. Its disk is full for a moment, and it drops that bundle for another
class's revocation. It then has room again, and is linked to the issuer throughout.

A pilot that now calls must get the staged bundle. Instead the gateway does not ask for it for ten minutes, and its
`device export` exits with 0 without it. This allows two minutes. `--control` leaves the disk room.
"""

import os
import time

from rigs.disks import CONTROL, active, device, done, fleet, issuer, must, need, private_mounts, publish, run, tmpfs, until
from rigs.verdicts import fill

private_mounts(), tmpfs("disk", "8m"), fleet()
staged = os.urandom(50_000)
publish("policy", "general"), publish("rev", "deny 1"), publish("policy", staged, "--stage group:pilots")
must("device init disk/gateway --trust trust.json")
for name in ["early", "late", "offline"]:
    must(f"device init {name} --trust trust.json --group pilots")
issuer(), device("disk/gateway"), device("early", "--group", "pilots", port=7402, peer=7401)
need(until(lambda: active("early", "policy") == staged and active("disk/gateway", "rev"), 90), "no delivery")
time.sleep(2)
filler = None if CONTROL else fill("disk")
publish("rev", "deny 1 17", "--urgent")
need(until(lambda: active("disk/gateway", "rev") == b"deny 1 17", 90), "the revocation did not arrive")
if filler:
    os.remove(filler)
device("late", "--group", "pilots", port=7403, peer=7401)
by_link = until(lambda: active("late", "policy") == staged, 120)
code = run("device export disk/gateway parcel").returncode
run("device import offline parcel")
by_parcel = active("offline", "policy") == staged
done(by_link and by_parcel, f"a pilot has the staged bundle by link: {by_link}, and by parcel: {by_parcel}; export gave {code}")
