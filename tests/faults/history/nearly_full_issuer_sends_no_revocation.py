"""The issuer's disk has room for a revocation, and not for its daemon's copy. `publish` succeeds.

The linked truck must get it, or `issuer status` must fail. Instead nothing goes out, and status only warns, calls the class
`current` and exits with 0. `--control` leaves more room.
"""

import os
import urllib.request

from rigs.disks import CONTROL, active, device, done, must, need, private_mounts, run, sh, start, tmpfs, until
from rigs.verdicts import fill


def publish(data):
    with open("in", "wb") as file:
        file.write(data)
    return run("issuer publish disk/iss rev in --urgent")


private_mounts(), tmpfs("disk", "4m")
must("issuer init disk/iss --stamp-bits 8"), sh("cp disk/iss/trust.json ."), must("device init t --trust trust.json")
publish(b"deny 1")
start("issuer run disk/iss --link udp://127.0.0.1:7400 --api 127.0.0.1:7410"), device("t")
need(until(lambda: active("t", "rev"), 60), "no delivery")
filler, revocation = fill("disk"), os.urandom(300_000)
os.truncate(filler, os.path.getsize(filler) - (2_000_000 if CONTROL else 750_000))
r = publish(revocation)
has_it = until(lambda: active("t", "rev") == revocation, 20)
code, metrics = run("issuer status disk/iss").returncode, urllib.request.urlopen("http://127.0.0.1:7410/metrics").read()
is_ok = b"issuer_store_ok 1" in metrics
done(has_it or r.returncode != 0 or code != 0, f"publish exited with {r.returncode}, status with {code}; delivered: {has_it}; store_ok: {is_ok}")
