"""The issuer's directory and its job's policy file come back from a backup that is older than a revocation. The spare has survived,
so status says that the urgent release is lost. Before anyone looks, the hourly job publishes its file.

No routine publication undoes a revocation, so the job must be refused, as it is without the spare. Instead its release claims to
include the revocation, the truck gives that up, and status passes again. `--control` loses the spare too.
"""

from rigs.offices import CONTROL, active, copy, done, must, publish, remove, run

must("issuer init iss --stamp-bits 8"), must("device init truck --trust iss/trust.json")
publish("iss", "rev", "deny 16")
copy("iss", "backup")
publish("iss", "rev", "deny 16, deny 17", "--urgent")
must("issuer export iss parcel"), must("device import truck parcel")

copy("backup", "iss")
if CONTROL:
    remove("iss.floor")
job = publish("iss", "rev", "deny 16", how=run)
run("issuer export iss parcel"), run("device import truck parcel")
got, status = active("truck", "rev"), run("issuer status iss")
done("deny 17" in got, f"the job exits with {job.returncode}, status then with {status.returncode}, and the truck runs {got!r}")
