"""A truck with `budget=1MB` fetches a large urgent release until its buckets are empty. It then starts four times, and each time its
budget's file cannot be read for a moment.
Right: it carries no more than its buckets hold, which is 30% of the budget, and their refill, or it refuses to start.
In the control the file can be read.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os
import shutil
import signal
import time

from rigs.disks import CONTROL, done, fleet, issuer, must, need, publish, start, status, stop, until
from rigs.gateways import Nat

BUDGET = 1_000_000
need(shutil.which("strace"), "no strace")
fleet()
publish("rev", os.urandom(3 * BUDGET), "--urgent")
issuer()
must("device init truck --trust trust.json")
nat, began, carried = Nat(7403, 7400), time.time(), []
for _ in range(5):
    files = [] if CONTROL else [os.path.abspath(file) for file in glob.glob("truck/budgets/*.json")]
    fault = [word for file in files for word in f"strace -D -f -I1 -qq -o trace -P {file} -e trace=read -e inject=read:error=EIO".split()]
    started = time.time()
    truck = start("device run truck --trust trust.json --link udp://127.0.0.1:0?peer=127.0.0.1:7403&budget=1MB", before=fault)
    need(until(lambda: truck.poll() is not None or status("truck")["daemon"] == "running", 60), "the daemon hangs")
    if fault and truck.poll() is None:
        [tracer] = [int(line.split()[1]) for line in open(f"/proc/{truck.pid}/status") if line.startswith("TracerPid")]
        need(tracer, "strace has gone")
        os.kill(tracer, signal.SIGTERM)
    time.sleep(6)
    stop(truck)
    carried.append(nat.billed(started))
need(carried[0] > BUDGET / 10, "too little was fetched")
allowed = BUDGET * (0.3 + 0.7 * (time.time() - began) / 86400)
done(sum(carried) <= allowed, f"{sum(carried)} bytes in {time.time() - began:.0f} s, where {allowed:.0f} are allowed; by start: {carried}")
