"""A revocation and a routine release are published, and a rotation follows. The trucks run 0.2.0.
Right: they get the newest release by wire, mirror and parcel, and report no problem with a link. With --control there is no rotation.
Usage: earlier_truck_follows_a_rotation_after_a_revocation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess

from rigs.successors import LARGE, REVOKED, begin
from rigs.wires import CONTROL, device, done, has, issuer, need, procs, publish, run, until

EARLIER = os.environ.get("DRIFTCAST_8E85C00")
LINKS = {"wired": "udp://127.0.0.1:0?peer=127.0.0.1:7001", "mirrored": "http://127.0.0.1:8080"}
need(EARLIER, "DRIFTCAST_8E85C00 is not set")
begin()
publish("rev", REVOKED, "--urgent")
publish("rev", LARGE)
if not CONTROL:
    run("issuer rotate iss")
run("issuer export iss parcel")
issuer("udp://127.0.0.1:7001", more="--serve 127.0.0.1:8080")
device("witness", LINKS["mirrored"])
need(until(lambda: has("witness", "rev", LARGE), 60), "the mirror was not written")
for name in *LINKS, "carried":
    subprocess.run([EARLIER, "device", "init", name, "--trust", "trust.json"], check=True, capture_output=True)
for name, link in LINKS.items():
    procs.append(subprocess.Popen([EARLIER, "device", "run", name, "--trust", "trust.json", "--link", link], stderr=open(f"{name}.log", "w")))
imported = subprocess.run([EARLIER, "device", "import", "carried", "parcel"], capture_output=True, text=True)
has_come = until(lambda: all(has(name, "rev", LARGE) for name in [*LINKS, "carried"]), 60)
warnings = [line for name in LINKS for line in open(f"{name}.log") if "warn" in line.lower()]
done(has_come and not imported.returncode and not warnings, f"all have the release: {has_come}; import: {imported.stderr!r}; {warnings}")
