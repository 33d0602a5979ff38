"""A hook starts a service the first time, and reloads it later. DATA is backed up before that run and restored in place (cp -a) after it,
with the daemon stopped. Right: a service that a successful run left behind lives on. The control has no restore.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.services import CONTROL, DIR, done, issuer, must, need, publish, read, start, stop, until, write

link = issuer()
must("device init t --trust iss/trust.json")
write("hook", f"""#!/bin/sh
cd {DIR}
if grep -q serve "$1" && [ ! -e service ]; then setsid sleep 100 </dev/null >/dev/null 2>&1 & echo $! >service; fi
cp "$1" seen
""".replace('"$1"', "t/active/rev"), 0o755)


def deliver(data):
    daemon = start(f"device run t --trust iss/trust.json {link()} --hook rev={DIR}/hook")
    time.sleep(1)
    publish(data)
    need(until(lambda: read("seen") == data, 30), "the hook did not run: " + read("log").decode()[-300:])
    time.sleep(1)
    stop(daemon)


deliver(b"first")
os.system("cp -a t backup")
deliver(b"serve")
pid = int(read("service"))
is_alive = lambda: b") S " in (read(f"/proc/{pid}/stat") or b"")
need(is_alive(), "no service")
if not CONTROL:
    os.system("cp -a backup/. t/")
deliver(b"third")
lives = is_alive()
if lives:
    os.kill(pid, 9)
done(lives, f"the service {'lives' if lives else 'was killed'}")
