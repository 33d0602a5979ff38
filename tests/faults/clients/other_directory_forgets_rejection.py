"""A device's check, which has only whole paths, has rejected a revocation. The daemon is stopped, and `device init` is run again with
the same check, from another directory. Right: the class is still `rejected`, and `--max-age` fails. The control stays in the directory.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.services import CONTROL, DIR, active, done, issuer, must, need, publish, run, start, status, stop, until

link, check = issuer(), "rev=/bin/grep -q deny"
must("device init t --trust iss/trust.json --check", check)
daemon = start(f"device run t --trust iss/trust.json {link()} --check", check)
publish(b"deny 17\n")
need(until(active, 60), "the first bundle did not come")
publish(b"DENY 17\nDENY 18\n", flags="--urgent")
need(until(lambda: status()["classes"]["rev"]["state"] == "rejected", 60), "not rejected")
stop(daemon)
need(run("device status t --max-age 1d").returncode == 2, "--max-age passes already")
os.mkdir("home")
must(f"device init {DIR}/t --trust {DIR}/iss/trust.json --check", check, cwd="." if CONTROL else "home")
code, state = run("device status t --max-age 1d").returncode, status()["classes"]["rev"]["state"]
done(code == 2, f"the class is {state}, and --max-age gives {code}")
