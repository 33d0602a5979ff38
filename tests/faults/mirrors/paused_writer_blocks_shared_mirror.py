"""An issuer and a gateway write one folder. The gateway is paused just after it has taken the folder's lock, and a revocation is
published. Right: the issuer puts it in the mirror within 100 s. With --control the gateway is paused just before it takes the lock.
Usage: paused_writer_blocks_shared_mirror.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import subprocess

from rigs.mirrors import LINK
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, procs, publish, read, stop, until

fleet()
publish("rev", b"allow all")
daemon = issuer("udp://127.0.0.1:7001")
gateway = device("gateway", "udp://127.0.0.1:7002?peer=127.0.0.1:7001", more="--mirror mirror")
web()
device("truck", f"{LINK}?poll=1s")
need(until(lambda: has("truck", "rev", b"allow all"), 60), "no first delivery")
pause = f"strace -f -p {gateway.pid} -e trace=flock -e inject=flock:delay_{'enter' if CONTROL else 'exit'}=1000s"
procs.insert(0, subprocess.Popen(pause.split(), stderr=open("trace", "w")))
need(until(lambda: b"attached" in read("trace"), 20), "strace did not attach")
publish("rev", b"allow more")
until(lambda: b"flock(" in read("trace"), 20)
stop(daemon)
issuer(more="--mirror mirror")
publish("rev", b"DENY", "--urgent")
has_come = until(lambda: has("truck", "rev", b"DENY"), 100)
done(has_come, f"the truck {'has' if has_come else 'lacks'} the revocation. {read('iss.log').splitlines()[-1].decode()}")
