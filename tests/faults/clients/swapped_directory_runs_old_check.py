"""A daemon is started in app/ with `--check rev=./check`. A deployment renames app/ to app.old/, and puts a stricter check in a new app/.
Right: the new check runs, as it does for an import, and refuses a bad bundle. The control overwrites app/check in place.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.services import CONTROL, DIR, active, done, issuer, must, need, publish, start, status, until, write

link = issuer()
os.mkdir("app")
write("app/check", "#!/bin/sh\nexit 0\n", 0o755)
must("device init t --trust iss/trust.json")
start(f"device run {DIR}/t --trust {DIR}/iss/trust.json {link()} --check rev=./check", cwd="app")
publish(b"deny 17\n")
need(until(active, 60), "the first bundle did not come")
if not CONTROL:
    os.rename("app", "app.old")
    os.mkdir("app")
write("app/check", "#!/bin/sh\ngrep -q deny\n", 0o755)
publish(b"garbage\n")
need(until(lambda: active() == b"garbage\n" or status()["classes"]["rev"]["state"] == "rejected", 60), "no verdict")
done(active() == b"deny 17\n", f"{active()} is active")
