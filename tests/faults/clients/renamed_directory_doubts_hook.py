"""A daemon's working directory is renamed while it runs. Its hook, which has only whole paths, then succeeds for a new version.
Right: `--max-age` passes on the stopped device. The control renames nothing.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.services import CONTROL, DIR, done, issuer, must, need, publish, run, start, status, stop, until

link = issuer()
os.mkdir("app")
must("device init t --trust iss/trust.json")
daemon = start(f"device run {DIR}/t --trust {DIR}/iss/trust.json {link()} --hook rev=/bin/true", cwd="app")
need(until(lambda: status()["daemon"] == "running", 60), "no daemon")
os.rename("app", "app" if CONTROL else "app.old")
publish(b"deny 17\n")
need(until(lambda: run("device status t --max-age 1d").ok, 60), "the hook did not succeed")
stop(daemon)
result = run("device status t --max-age 1d")
done(result.ok, f"--max-age gives {result.returncode}. {result.last}")
