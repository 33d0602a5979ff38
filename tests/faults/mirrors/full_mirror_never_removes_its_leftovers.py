"""A mirror's disk of 2 MB holds over 1 MB of files that the head no longer names. Another program fills the rest, and a
revocation is published. Right: once those files have been unnamed for 15 minutes, the writer removes them and goes on.
With --control 64 kB stay free. It takes up to 18 minutes.
Usage: full_mirror_never_removes_its_leftovers.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import time
from pathlib import Path

from rigs.bucket import mount_small_disk
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, need, publish, start, until

mount_small_disk()
fleet()
publish("rev", b"allow all")
publish("maps", maps := os.urandom(1_200_000))
start("issuer run iss --mirror disk/mirror")
web()
device("truck", "http://127.0.0.1:8080/disk/mirror?poll=1s")
need(until(lambda: has("truck", "maps", maps), 60), "no first delivery")
old = [file for file in Path("disk/mirror/payloads").iterdir() if file.stat().st_size > 100_000]
publish("maps", b"no maps", "--allow-shrink")
need(until(lambda: has("truck", "maps", b"no maps"), 15) and all(file.exists() for file in old), "no second delivery in time")
with open("disk/log", "ab", buffering=0) as log:
    for _ in range(20):
        # As if an earlier revocation had spent it, so that only the unnamed files can give room.
        Path("disk/mirror/.driftcast-reserve").unlink(missing_ok=True)
        try:
            log.write(bytes(max(0, shutil.disk_usage("disk").free - 65_536 * CONTROL)))
        except OSError:
            pass
        time.sleep(0.05)
publish("rev", b"DENY", "--urgent")
until(lambda: has("truck", "rev", b"DENY") and not any(file.exists() for file in old), 18 * 60)
has_come, left = has("truck", "rev", b"DENY"), sum(file.stat().st_size for file in old if file.exists())
done(has_come, f"within 18 minutes, the truck {'has' if has_come else 'lacks'} the revocation, and the mirror keeps {left} unnamed bytes")
