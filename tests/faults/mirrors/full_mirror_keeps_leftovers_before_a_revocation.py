"""A mirror's disk of 2 MB holds over 1 MB of files that the head no longer names. Another program fills the rest, and a revocation follows.
Right: the truck has it within ten minutes. With --control 64 kB stay free."""

import contextlib
import os
import shutil
import time

from rigs.bucket import mount_small_disk
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

mount_small_disk(), fleet(), publish("rev", b"allow all"), publish("maps", maps := os.urandom(1_200_000))
issuer("udp://127.0.0.1:7400"), web()
device("writer", "udp://127.0.0.1:0?peer=127.0.0.1:7400", more="--mirror disk/mirror")
device("truck", "http://127.0.0.1:8080/disk/mirror?poll=1s")
need(until(lambda: has("truck", "maps", maps), 90), "no first delivery")
publish("maps", b"no maps", "--allow-shrink")
need(until(lambda: has("truck", "maps", b"no maps"), 30), "no second delivery in time")
with open("disk/log", "ab", buffering=0) as log:
    for _ in range(20):
        with contextlib.suppress(OSError):
            log.write(bytes(max(0, shutil.disk_usage("disk").free - 65_536 * CONTROL)))
        time.sleep(0.05)
publish("rev", b"DENY", "--urgent")
need(until(lambda: has("writer", "rev", b"DENY"), 30), "the writer lacks the revocation")
has_come = until(lambda: has("truck", "rev", b"DENY"), 600)
done(has_come, f"within ten minutes, the truck {'has' if has_come else 'lacks'} the revocation")
