"""Carol's `approve` is suspended, as by Ctrl-Z, just as it changes a large proposal in the shared folder. It keeps the folder's
lock, so a revocation of another class, in another file, can be neither proposed nor approved there.
Right: as in c853730, Alice and Bob approve the revocation. With --control Carol is suspended once she waits.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import signal
import subprocess

from rigs.approvers import approve, propose
from rigs.wires import BIN, CONTROL, done, fleet, need, procs, read, run, until

NAMES = ["alice", "bob", "carol"]
fleet(), run("panel init people " + " ".join(f"{it}={run(f'issuer keygen {it}').strip()}" for it in NAMES))
for name in NAMES * 3:
    run(f"panel join people --key {name}")
run("issuer rotate iss --panel people=rev,routes --allow-class maps"), os.mkdir("shared")
need(propose("routes", os.urandom(8_000_000), "shared/routes").returncode == 0, "the large proposal")
procs.append(carol := subprocess.Popen([BIN, *"approve shared/routes --key carol --yes".split()], stdout=open("carol.log", "w")))
while len(os.listdir("shared")) == 1:
    need(carol.poll() is None and b"Leave this" not in read("carol.log"), "Carol's write was missed")
CONTROL and until(lambda: False, 5)
carol.send_signal(signal.SIGSTOP)
r = propose("rev", b"deny 17\n", "shared/revocation")
done(r.returncode == 0 and approve("shared/revocation")[0], f"--propose exits with {r.returncode}: {r.stderr.splitlines()[-1:]}")
