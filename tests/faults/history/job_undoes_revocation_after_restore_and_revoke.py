"""A backup that is older than a revocation is unpacked in place, beside the spare. The operator then runs `issuer revoke`, or promotes or
halts a rollout that followed the revocation. Then the hourly job publishes its file, which came back with the backup.
Right: the job is refused each time, and goes on once the right file is published. With --control nothing comes between the restore and the job.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import subprocess

from rigs.offices import CONTROL, active, done, last, must, need, publish, remove, run

undone = []
for step in ("revoke iss", "promote iss rev", "rollback iss rev"):
    remove("iss", "iss.floor", "truck", "truck.floor")
    must("issuer init iss --stamp-bits 8"), must("device init truck --trust iss/trust.json")
    publish("iss", "rev", "deny 16")
    subprocess.run("tar -cf backup.tar iss bundle".split(), check=True)
    publish("iss", "rev", "deny 16, deny 17", "--urgent")
    if "rev" in step.split():
        publish("iss", "rev", "deny 16, deny 17, deny 18", "--stage 5%")
    must("issuer export iss parcel"), must("device import truck parcel")
    need("deny 17" in active("truck", "rev"), "the truck lacks the revocation")

    subprocess.run("tar -xf backup.tar".split(), check=True)
    CONTROL or must(f"issuer {step}")
    job = run("issuer publish iss rev bundle")
    run("issuer export iss parcel"), run("device import truck parcel")
    if job.returncode == 0 or "deny 17" not in active("truck", "rev"):
        undone.append(f"after `{step}` the job exits with {job.returncode}, and the truck runs {active('truck', 'rev')!r}")
    publish("iss", "rev", "deny 16, deny 17, deny 19", "--urgent")
    if (later := publish("iss", "rev", "deny 17, deny 19", how=run)).returncode:
        done(False, f"after `{step}` the job stays refused: {last(later)}")
done(not undone, "; ".join(undone) or "the job was refused each time")
