"""An issuer writes a mirror, serves one, and has a UDP link. There it hears a release that a copy of its keys has signed, and it
reports a suspected theft. Right: as on a beam, it does not pass that release to the trucks that only it feeds.
With --control the thief publishes nothing.
Usage: issuers_mirror_publishes_thiefs_release.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil
import subprocess

from rigs.mirrors import LINK
from rigs.web import web
from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, publish, run, start, until

fleet()
publish("rev", b"deny the thief")
shutil.copytree("iss", "thief")
issuer("udp://127.0.0.1:7001", "udp://127.0.0.1:7003?peer=127.0.0.1:7004&direction=send", more="--mirror mirror --serve 127.0.0.1:8081")
web()
trucks = {"files": f"{LINK}?poll=1s", "served": "http://127.0.0.1:8081", "beamed": "udp://127.0.0.1:7004?direction=receive"}
for name, link in trucks.items():
    device(name, link)
need(until(lambda: all(has(name, "rev", b"deny the thief") for name in trucks), 60), "no first delivery")
if not CONTROL:
    open("loot", "wb").write(b"allow the thief")
    run("issuer publish thief rev loot --urgent")
    start("issuer run thief --link=udp://127.0.0.1:7002?peer=127.0.0.1:7001")
    need(until(lambda: subprocess.run([BIN, "issuer", "status", "iss"], capture_output=True).returncode, 60), "the issuer has no alarm")
until(lambda: all(has(name, "rev", b"allow the thief") for name in trucks), 15)
robbed = [name for name in trucks if has(name, "rev", b"allow the thief")]
done(not robbed, f"the trucks that run the thief's bundle are {robbed}")
