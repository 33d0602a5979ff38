"""Right: what a revoked key signs after the revocation neither wins at a delegate nor refuses its routine job. No device with the new root takes it.
With --control the thief sends nothing.
Usage: revoked_key_stops_delegates_job.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json

from rigs.offices import CONTROL, done, key, last, link, must, need, publish, run, start, until

must("issuer init A --stamp-bits 8")
must(f"issuer rotate A --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
must("issuer join M --trust A/trust.json --key maps.key"), publish("M", "maps", "map 1", "--urgent")
must(f"issuer join T --trust A/trust.json --key {key('A', 'release')}"), must("issuer resume T")
need("the keys have changed" in run("issuer revoke A").stderr, "revoke did not name the delegated class")
start(f"issuer run A {link(7001, 7002)}"), start(f"issuer run M {link(7002)}")
need(until(lambda: json.loads(run("issuer status M --json").stdout)["epoch"] == 3, 30), "the delegate lacks the root")
if not CONTROL:
    publish("T", "maps", "the thief's", "--urgent")
    start(f"issuer run T {link(7004, 7002)}&direction=send&rate=1Mbit")
until(lambda: run("issuer status M").returncode, 10)
status, job = run("issuer status M"), publish("M", "maps", "map 2", how=run)
done(not status.returncode and not job.returncode, f"status exits {status.returncode} ({last(status)}), and the job {job.returncode} ({last(job)[:90]})")
