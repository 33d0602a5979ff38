"""The bucket is out. The issuer's disk has room for a revocation, and not for its daemon's copy, so nothing goes out.

`issuer status --without-store` must say that the daemon cannot keep its copy. Instead it exits with 0 and does not, and plain
`issuer status` names only the bucket. `--control` leaves the bucket up.
"""

import os
import shutil

from rigs.bucket import CONTROL, active, device, done, init, link, mount_small_disk, need, publish, run, start, stop, until
from rigs.verdicts import fill

mount_small_disk()
door, flag = init("disk/A"), "" if CONTROL else "--without-store"
publish("disk/A", "deny 1")
daemon, _ = start(f"issuer run disk/A {link(7001)}"), device("t", 7002, 7001)
need(until(lambda: active("t"), 30), "no delivery")
stop(daemon)  # Otherwise the publication waits 30 s for a neighbour.
if not CONTROL:
    door.cut()
revocation = os.urandom(200_000)
publish("disk/A", revocation, f"--urgent {flag}")
filler = fill("disk")
os.truncate(filler, os.path.getsize(filler) - 150_000)
start(f"issuer run disk/A {link(7001, 7002)}")
need(not until(lambda: active("t") == revocation, 10), f"it went out, with {shutil.disk_usage('disk').free} bytes free")
r = run(f"issuer status disk/A {flag}")
done("cannot keep its copy" in r.stderr, f"status gave {r.returncode}, and said {r.stderr[-150:]!r}")
