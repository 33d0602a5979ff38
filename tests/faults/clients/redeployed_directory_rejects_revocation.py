"""A daemon is started in app/ with `--check rev=./check --hook rev=./hook`. A deployment removes app/ and makes it again, with the same files.
Right: both still run from app/, and the next revocation is active. The control leaves app/ alone.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil

from rigs.services import CONTROL, DIR, active, done, issuer, must, need, publish, read, start, status, until, write


def deploy():
    os.mkdir("app")
    write("app/check", "#!/bin/sh\ngrep -q deny\n", 0o755)
    write("app/hook", f'#!/bin/sh\ncp "$DRIFTCAST_FILE" {DIR}/enforced\n', 0o755)


link = issuer()
deploy()
must("device init t --trust iss/trust.json")
start(f"device run {DIR}/t --trust {DIR}/iss/trust.json {link()} --check rev=./check --hook rev=./hook", cwd="app")
publish(b"deny 17\n")
need(until(lambda: read("enforced"), 60), "the first bundle was not installed")
if not CONTROL:
    shutil.rmtree("app")
    deploy()
publish(b"deny 17\ndeny 18\n", flags="--urgent")
ok = until(lambda: b"18" in read("enforced"), 20)
rev = status()["classes"]["rev"]
done(ok, f"the class is {rev['state']} ({rev['note']}), and {active()} is active")
