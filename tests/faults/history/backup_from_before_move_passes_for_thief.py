"""A's disk is lost, with its floor. The operator restores a backup from before `issuer move`, and at once publishes a revocation.
Right: the revocation is in the standby's log, and is not called a theft. In the control the backup is from after the move.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.bucket import CONTROL, Door, active, device, done, join, last, link, log_of, must, need, publish, rules, run, start, stop, until

Door("A")
must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", rules())
shutil.copytree("A/keys", "backup/keys")
shutil.copy("A/trust.json", "backup")
shutil.copy("A/settings.json", "backup")
must("issuer move A --state s3://fleet/i")
if CONTROL:
    shutil.copy("A/settings.json", "backup")
join("B")
daemon = start("issuer run A " + link(7001, 7002))
start("issuer run B " + link(7003, 7002))
device("gateway", 7002, 7001, 7003)
need(until(lambda: active("gateway") == rules(), 30), "the first release did not arrive")
stop(daemon)
shutil.rmtree("A")
shutil.rmtree("A.floor")
shutil.copytree("backup", "A")
line = publish("A", rules("deny 17"), "--urgent --unheard")
start("issuer run A " + link(7001, 7002))
need(until(lambda: active("gateway") == rules("deny 17"), 30), "the revocation did not arrive")
until(lambda: run("issuer status B").returncode, 15)
is_logged, status = any(it["version"] == line["version"] for it in log_of("B")), run("issuer status B")
done(is_logged and status.returncode == 0, f"in the standby's log: {is_logged}; its status exits {status.returncode}: {last(status)}")
