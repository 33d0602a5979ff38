"""A thief announces urgent releases of a live class, a retired one and a new one, which a truck's budget cannot bring.
The operator never hears of them, and revokes the key. With --control the thief publishes nothing.
Right: once the truck has met the issuer, `--max-age` passes, with or without a daemon.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import subprocess

from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, publish, run, start, status, stop, until

UPLINK = "udp://127.0.0.1:0?peer=127.0.0.1:7000"
verdict = lambda: subprocess.run([BIN, "device", "status", "truck", "--max-age", "1h"], capture_output=True, text=True)
classes = lambda: status("truck")["classes"]
fleet()
for name in ("rev", "old"):
    publish(name, b"deny 17")
daemons = [issuer("udp://127.0.0.1:7000"), device("truck", UPLINK)]
need(until(lambda: has("truck", "rev", b"deny 17") and has("truck", "old", b"deny 17"), 20), "no first delivery")
run("issuer retire iss old")
need(until(lambda: classes()["old"]["state"] == "retired", 20), "no retirement")
for daemon in daemons:
    stop(daemon)

shutil.copytree("iss", "thief")
forged = [] if CONTROL else ["rev", "old", "new"]
for name in forged:
    open("in", "wb").write(os.urandom(500_000))
    run(f"issuer publish thief {name} in --urgent")
daemons = [start("issuer run thief --link=udp://127.0.0.1:7000"), device("truck", UPLINK + "&budget=100kB")]
need(until(lambda: all(classes().get(name, {}).get("missing_urgent_version") for name in forged), 30), "nothing was heard")
for daemon in daemons:
    stop(daemon)

run("issuer revoke iss")
issuer("udp://127.0.0.1:7000")
truck = device("truck", UPLINK)
need(until(lambda: status("truck")["epoch"] == 2, 20), "no new root")
until(lambda: verdict().returncode == 0, 30)
running = verdict()
stop(truck)
stopped = verdict()
done(running.returncode == stopped.returncode == 0, f"with a daemon: {running.stderr!r}; without: {stopped.stderr!r}")
