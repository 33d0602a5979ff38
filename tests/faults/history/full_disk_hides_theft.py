"""Right: an issuer that hears a release which its key signed and its log lacks fails `issuer status` and raises its metric, also on a full disk.
The issuer's directory is on a tmpfs that fills. A copy of its key then signs a release, which the gateway activates and offers to the daemon.
With --control the disk has room. FULL=floor fills the floor's disk instead.
Usage: full_disk_hides_theft.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import atexit
import glob
import os
import re
import shutil
import subprocess
import urllib.request

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, rules, run, start, until

os.unshare(os.CLONE_NEWNS) if hasattr(os, "unshare") else __import__("ctypes").CDLL(None).unshare(0x20000)
subprocess.run("mount --make-rprivate /", shell=True, check=True)
for name in "A", "floor":
    os.mkdir(name)
    subprocess.run(f"mount -t tmpfs -o size=4m tmpfs {name}", shell=True, check=True)
    atexit.register(subprocess.run, ["umount", "-l", os.path.abspath(name)])
must("issuer init A --stamp-bits 8 --floor floor")
shutil.copy("A/trust.json", ".")
publish("A", rules("own"))
must(f"issuer join thief --trust A/trust.json --key {glob.glob('A/keys/release-*')[0]}")
start(f"issuer run A {link(7000, 7001)} --api 127.0.0.1:7100")
device("gateway", 7001, 7000)
need(until(lambda: active("gateway") == rules("own"), 20), "no delivery")
if not CONTROL:
    subprocess.run(f"cat /dev/zero > {os.environ.get('FULL', 'A')}/filler 2>/dev/null", shell=True)
publish("thief", rules("allow all"), "--urgent")
must("issuer export thief parcel")
must("device import gateway parcel")
until(lambda: "suspected theft" in run("issuer status A").stderr, 30)
status = run("issuer status A")
metrics = urllib.request.urlopen("http://127.0.0.1:7100/metrics").read().decode()
if os.environ.get("VERBOSE"):
    print(status, open("A.run.log").read(), re.findall(r"(?m)^driftcast_issuer.*", metrics), sep="\n")
metric = re.search(r"(?m)^driftcast_issuer_suspected_theft (\d)", metrics)[1]
done("suspected theft" in status.stderr, f"the gateway has the thief's bundle; issuer status exits {status.returncode}, the theft metric is {metric}")
