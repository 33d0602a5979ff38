"""An issuer and a gateway of 0.2.0 write one folder. The gateway's disk stalls for 30 s while it holds the folder's lock and
writes the head. It has lost its wire, and a revocation is published meanwhile. Right: the head never goes back, so a truck that
reads it just after the stall gets the revocation. With --control the stall lasts 10 s.
Usage: stalled_earlier_writer_takes_the_head_back.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess
import time

from rigs.mirrors import LINK
from rigs.web import web
from rigs.wires import CONTROL, DIR, device, done, fleet, has, issuer, need, procs, publish, read, stop, until

earlier, stall_s = os.environ.get("DRIFTCAST_8E85C00"), 10 if CONTROL else 30
need(earlier, "set DRIFTCAST_8E85C00")
fleet()
publish("rev", b"allow all")
daemon = issuer("udp://127.0.0.1:7001")
for line in ("device init gateway", "device run gateway --mirror mirror --link=udp://127.0.0.1:7002?peer=127.0.0.1:7001"):
    procs.append(subprocess.Popen([earlier, *line.split(), "--trust=trust.json"], stdout=open("gateway.log", "a"), stderr=subprocess.STDOUT))
    need("run" in line or procs[-1].wait() == 0, line)
gateway = procs[-1]
web()
device("early", f"{LINK}?poll=1s")
need(until(lambda: has("early", "rev", b"allow all"), 60), "no first delivery")
# A writer sets the time of its new head between comparing and replacing the old one.
stall = f"strace -f -p {gateway.pid} -e trace=flock,utimensat -e inject=utimensat:delay_enter={stall_s}s:when=1"
procs.insert(0, subprocess.Popen(stall.split(), stderr=open(f"{DIR}/trace", "w")))
need(until(lambda: b"attached" in read("trace"), 20), "strace did not attach")
publish("rev", b"allow more")
need(until(lambda: b"utimensat(" in read("trace").partition(b"flock(")[2], 20), "the gateway did not stall")
ends_at = time.time() + stall_s
stop(daemon)
publish("rev", b"DENY", "--urgent")
issuer(more="--mirror mirror")
need(until(lambda: has("early", "rev", b"DENY"), 60), "the revocation never reached the mirror")
time.sleep(max(0, ends_at + 2 - time.time()))
device("late", f"{LINK}?poll=1s")
need(until(lambda: read("late/active/rev"), 20), "the late truck got nothing")
first = read("late/active/rev")
done(first == b"DENY", f"after one truck had the revocation from the mirror, a new one got {first}")
