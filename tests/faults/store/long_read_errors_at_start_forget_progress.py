"""A truck has 60% of a bundle, and is stopped with SIGTERM. For the first 20 s of its next start, which is out of anyone's reach, its
release cannot be read (strace injects EIO). With --journal, its saved symbols cannot.
Right: a read error is not damage, so its progress is soon what it was.
The control has no error.  Usage: SCRIPT DRIFTCAST [--journal] [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import shutil
import sys
import time

from rigs.disks import CONTROL, DIR, device, done, fleet, must, need, publish, shown, start, stop, until, up

need(shutil.which("strace"), "no strace")
fleet()
publish("maps", os.urandom(1000000))
must("device init t --trust trust.json")
have = lambda: (shown("t", "maps").get("progress") or {}).get("have_bytes", 0)
i = start("issuer run iss --link udp://127.0.0.1:7400?rate=1Mbit")
d = device("t")
need(until(lambda: have() > 600000, 60), "no delivery")
stop(i)
time.sleep(1)
before = have()
stop(d)
[file] = glob.glob(f"{DIR}/t/cache/*." + ("journal" if "--journal" in sys.argv else "release"))
fault = [] if CONTROL else ["-e", "inject=read,pread64:error=EIO"]
d = device("t", before=["strace", "-D", "-f", "-I1", "-qq", "-o", "trace", "-P", file, "-e", "trace=read,pread64", *fault])
time.sleep(20)
[tracer] = [int(line.split()[1]) for line in open(f"/proc/{d.pid}/status") if line.startswith("TracerPid")]
need(tracer, "strace has gone")
os.kill(tracer, 15)
up("t")
need(CONTROL or "INJECTED" in open("trace").read(), "no error was injected")
ok = until(lambda: have() >= before, 40)
done(ok, f"{before} bytes before the restart, and {have()} up to 40 s after the errors ended")
