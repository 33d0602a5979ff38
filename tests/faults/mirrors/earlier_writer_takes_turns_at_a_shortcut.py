"""An issuer and a gateway of 0.2.0 write one folder. A revocation is followed by a small routine release, and then nothing is
published. Right: the head comes to rest, since writers never undo each other's work.
With --control the gateway has the issuer's program.
Usage: earlier_writer_takes_turns_at_a_shortcut.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess
import time

from rigs.wires import BIN, CONTROL, done, fleet, has, issuer, need, procs, publish, read, run, until

earlier = BIN if CONTROL else os.environ.get("DRIFTCAST_8E85C00")
need(earlier, "set DRIFTCAST_8E85C00")
fleet()
issuer("udp://127.0.0.1:7001", more="--mirror mirror")
for line in ("device init gateway", "device run gateway --mirror mirror --link=udp://127.0.0.1:7002?peer=127.0.0.1:7001"):
    procs.append(subprocess.Popen([earlier, *line.split(), "--trust=trust.json"], stdout=open("gateway.log", "a"), stderr=subprocess.STDOUT))
    need("run" in line or procs[-1].wait() == 0, line)
bundle = os.urandom(2_000)
for more, flags in ((b"", ""), (b"DENY", "--urgent"), (b"routine", "")):
    publish("rev", bundle := bundle + more, flags)
    need(until(lambda bundle=bundle: has("gateway", "rev", bundle), 60), "the gateway lacks a release")
time.sleep(10)
heads, end = [read("mirror/head")], time.time() + 130
while time.time() < end:
    heads += [head] if (head := read("mirror/head")) != heads[-1] else []
    time.sleep(0.002)
run("issuer status iss")
done(len(heads) < 3, f"in 130 idle seconds the head changed {len(heads) - 1} times; its lengths were {[len(it) for it in heads]}")
