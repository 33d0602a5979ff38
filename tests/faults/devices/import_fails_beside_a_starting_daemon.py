"""A truck's daemon is slow to start. It has locked its store, and does not listen yet, when `device import` brings a revocation.

The import works whether or not the daemon runs, so it must work now too. Instead it says to stop the daemon. `--control` lets the daemon start first.
"""

import os
import shutil

from rigs.disks import CONTROL, active, device, done, fleet, must, need, publish, run, until, up

need(shutil.which("strace"), "no strace")
fleet(), publish("rev", "deny 17", "--urgent")
must("issuer export iss parcel"), must("device init truck --trust trust.json")
daemon = device("truck", before=["strace", "-D", "-f", "-qq", "-o", "trace", "-e", "trace=listen", "-e", "inject=listen:delay_enter=1500000:when=1"])
lock = f":{os.stat('truck/lock').st_ino} "
need(until(lambda: lock in open("/proc/locks").read(), 60), "the daemon did not lock its store")
if CONTROL:
    up("truck")
result = run("device import truck parcel")
up("truck")
done(result.returncode == 0 and active("truck", "rev") == b"deny 17", f"the import exits with {result.returncode}: {result.stderr.strip()}")
