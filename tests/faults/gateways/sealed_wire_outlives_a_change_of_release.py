"""A truck and its gateway both have fixed ports. One after the other, each is replaced by 0.2.0 and by this release, while
the other runs on. That is done with the truck as a guest, and with ends that name each other.
Right: a revocation of 50 kB crosses after each change. In the control every start is of this release.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess
import time

from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, publish, stop, until

EARLIER = BIN if CONTROL else os.environ.get("DRIFTCAST_8E85C00")
need(EARLIER, "DRIFTCAST_8E85C00 is not set")
running, starts = {}, []


def replace(role, program, links):
    if role in running:
        stop(running[role][1])
    starts.append(name := f"{role}{len(starts)}")
    made = subprocess.run([program, "device", "init", name, "--trust", "trust.json"], capture_output=True)
    need(made.returncode == 0, made.stderr)
    running[role] = name, device(name, *links[role], executable=program)


def revoke(story):
    publish("rev", bundle := os.urandom(50_000), "--urgent")
    if not until(lambda: has(running["truck"][0], "rev", bundle), 90):
        done(False, f"no revocation {story}")
    # Time for a keepalive, by which the ends have agreed on a word.
    time.sleep(6)


fleet()
issuer("udp://127.0.0.1:7400")
for naming in ("", "&peer=127.0.0.1:7404"):
    links = {
        "gw": [f"udp://127.0.0.1:7402?rate=50Mbit{naming}", "udp://127.0.0.1:0?peer=127.0.0.1:7400"],
        "truck": ["udp://127.0.0.1:7404?peer=127.0.0.1:7402&nat=12s"],
    }
    for role in links:
        replace(role, BIN, links)
    revoke("at first")
    for role in links:
        for program in (BIN, EARLIER, EARLIER, BIN):
            replace(role, program, links)
            revoke(f"after {role} became {program}{naming}")
done(True, f"a revocation crossed after each of {len(starts)} starts")
