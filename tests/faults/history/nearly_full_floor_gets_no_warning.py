"""Right: `issuer status` warns if the floor has too little room for a publication or a heartbeat.
The floor is on a tmpfs of its own, with room for one more copy of the state and 12 KB, but not for two.
A revocation is refused, and the daemon signs no heartbeat, while `issuer status` passes with nothing on standard error.
With --control the disk has room.
Usage: nearly_full_floor_gets_no_warning.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import atexit
import ctypes
import os
import shutil
import subprocess
import time

from rigs.bucket import CONTROL, done, last, link, must, need, publish, rules, run, start, write

need(ctypes.CDLL(None).unshare(0x20000) == 0, "no mount namespace")
os.mkdir("floor")
subprocess.run("mount --make-rprivate / && mount -t tmpfs -o size=2m tmpfs floor", shell=True, check=True)
atexit.register(subprocess.run, ["umount", "-l", os.path.abspath("floor")])
must("issuer init A --stamp-bits 8 --floor floor")
for n in range(60):
    publish("A", rules(n), cls=f"class-{n % 6}")
state = os.path.getsize("floor/issuer-a")
need(state > 20_000, f"the state has only {state} bytes")
if not CONTROL:
    with open("floor/filler", "wb") as filler:
        filler.write(bytes(shutil.disk_usage("floor").free - state - 16_384))
start(f"issuer run A {link(7000)}")
time.sleep(3)
revocation = run(f"issuer publish A class-0 {write(rules('deny'))} --urgent")
status, beats = run("issuer status A"), "no heartbeat" not in open("A.run.log").read()
done(
    (revocation.returncode == 0 and beats) or "room" in status.stderr or "space" in status.stderr,
    f"the revocation exits {revocation.returncode} ({last(revocation)[-60:]}); heartbeats {'go on' if beats else 'have stopped'}; "
    f"issuer status exits {status.returncode} and warns {status.stderr.strip()!r}",
)
