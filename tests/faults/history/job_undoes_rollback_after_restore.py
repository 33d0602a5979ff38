"""The issuer's directory and its job's policy file come back from a backup in which the file is a bad one. It had been undone since,
by an urgent rollback as in runbook 2. The spare has survived. Then the hourly job publishes its file.

The job must be refused, since the directory went back to before an urgent release that its spare remembers. Instead the
truck runs the bad bundle again, and status passes. `--control` loses the spare too.
"""

from rigs.offices import CONTROL, active, copy, done, must, need, publish, remove, run, version

must("issuer init iss --stamp-bits 8"), must("device init truck --trust iss/trust.json")
good = version(publish("iss", "rev", "deny 17"))
publish("iss", "rev", "allow all")
copy("iss", "backup")
must(f"issuer rollback iss rev {good} --urgent")
must("issuer export iss parcel"), must("device import truck parcel")
need(active("truck", "rev") == "deny 17", "the truck lacks the rollback")

copy("backup", "iss")
if CONTROL:
    remove("iss.floor")
job = publish("iss", "rev", "allow all", how=run)
run("issuer export iss parcel"), run("device import truck parcel")
got, status = active("truck", "rev"), run("issuer status iss")
done(got == "deny 17", f"the job exits with {job.returncode}, status then with {status.returncode}, and the truck runs {got!r}")
