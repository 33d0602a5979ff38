"""Right: a backup of keys, settings.json and trust.json, made after the last rotation as keys.md says, is enough for an
issuer. What it then publishes is in every machine's log, and is not called a theft.
The backup is from before `issuer move`, as it is for anyone who follows deployment.md in order. A's disk is lost, with its floor. The
operator restores the backup, waits for "doubt":"none" and publishes again. If `issuer status` fails meanwhile and asks for
`issuer move`, the operator does as it says. With --control the backup is from after the move.
Usage: backup_from_before_move_splits_issuer.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import subprocess
import time

from rigs.bucket import (
    CONTROL,
    Door,
    active,
    device,
    done,
    join,
    last,
    link,
    log_of,
    must,
    need,
    publish,
    rules,
    run,
    start,
    stop,
    until,
)


def back_up():
    subprocess.run(["tar", "-cf", "backup.tar", "-C", "A", "keys", "settings.json", "trust.json"], check=True)


Door("A")
must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", rules())
back_up()
must("issuer move A --state s3://fleet/i")
if CONTROL:
    back_up()
join("B")
daemon = start("issuer run A " + link(7001, 7002))
start("issuer run B " + link(7003, 7002))
device("gateway", 7002, 7001, 7003)
need(until(lambda: active("gateway") == rules(), 30), "the first release did not arrive")
stop(daemon)
shutil.rmtree("A")
shutil.rmtree("A.floor")
os.mkdir("A")
subprocess.run(["tar", "-xf", "backup.tar", "-C", "A"], check=True)
daemon = start("issuer run A " + link(7001, 7002))


def is_sure():
    return '"doubt":"none"' in run("issuer status A --json").stdout


def asks_for_move():
    status = run("issuer status A")
    return status.returncode == 1 and "issuer move ISSUER --state" in status.stderr


until(lambda: is_sure() or asks_for_move(), 60)
if not is_sure() and asks_for_move():
    stop(daemon)
    must("issuer move A --state s3://fleet/i")
    start("issuer run A " + link(7001, 7002))
need(until(is_sure, 60), "A did not hear the gateway")
line = publish("A", rules("deny 17"), "--urgent")
need(until(lambda: active("gateway") == rules("deny 17"), 30), "the revocation did not arrive")
time.sleep(15)
logged = any(it["version"] == line["version"] for it in log_of("B"))
a, b = run("issuer status A"), run("issuer status B")
done(logged and b.returncode == 0, f"in the bucket's log: {logged}; status exits {a.returncode} on A, and {b.returncode} on B: {last(b)}")
