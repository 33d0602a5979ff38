"""Right: a release that the issuer suspects to be a thief's stays off its beams (K6).
There is no delegate. The issuer hears a thief's release: `suspected theft`. The operator answers with an urgent bundle, for which ISSUER/relay
has no room. The issuer's beam now carries the thief's bundle, and a truck that hears only that beam activates it.
With --control the relay has room. Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import atexit
import os
import subprocess
import time

os.unshare(os.CLONE_NEWNS) if hasattr(os, "unshare") else __import__("ctypes").CDLL(None).unshare(0x20000)

from rigs.offices import CONTROL, active, done, key, last, link, must, need, publish, run, start, until

need(os.readlink("/proc/self/ns/mnt") != os.readlink(f"/proc/{os.getppid()}/ns/mnt"), "no mount namespace")
subprocess.run("mount --make-rprivate /".split(), check=True)
must("issuer init A --stamp-bits 8")
os.makedirs("A/relay", exist_ok=True)
subprocess.run(f"mount -t tmpfs -o size={'50m' if CONTROL else '1m'},mode=700 tmpfs A/relay".split(), check=True)
atexit.register(subprocess.run, "umount -l A/relay".split())
publish("A", "rev", "the issuer's")
must(f"issuer join thief --trust A/trust.json --key {key('A', 'release')}")
for name in "gateway", "truck":
    must(f"device init {name} --trust A/trust.json")
start("issuer run A " + link(7001, 7002) + " --link=udp://127.0.0.1:0?peer=127.0.0.1:7403&direction=send&rate=64kbit&mtu=256")
start("device run truck --trust A/trust.json --link=udp://127.0.0.1:7403?direction=receive")
start("device run gateway --trust A/trust.json " + link(7002, 7001))
need(until(lambda: active("truck", "rev") == "the issuer's", 60), "the beam does not work")
publish("thief", "rev", "the thief's" + " " * 80 + os.urandom(1000).hex(), "--urgent")
must("issuer export thief loot"), must("device import gateway loot")
need(until(lambda: "suspected theft" in run("issuer status A").stderr, 30), "the theft is not seen")
time.sleep(10)
need(active("truck", "rev") == "the issuer's", "the beam sent the thief's bundle at once")
publish("A", "rev", os.urandom(int(os.environ.get("SIZE", 2_000_000))).hex(), "--urgent")
is_taken = until(lambda: active("truck", "rev") == "the thief's", 40)
done(not is_taken, f"the truck, which hears only the issuer's beam, has {active('truck', 'rev')!r}; {last(run('issuer status A'))}")
