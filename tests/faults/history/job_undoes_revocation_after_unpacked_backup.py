"""A backup of the issuer's directory and its job's policy file is older than a revocation. It is unpacked in place with `tar -x`,
which leaves later files alone. The spare has survived. Then the hourly job publishes its file.

The job must be refused, since the directory went back to before a revocation that its spare remembers. Instead the
truck gives the revocation up, and status passes. `--control` removes the directory before it unpacks the backup.
"""

import subprocess

from rigs.offices import CONTROL, active, done, must, need, publish, remove, run

must("issuer init iss --stamp-bits 8"), must("device init truck --trust iss/trust.json")
publish("iss", "rev", "deny 16")
subprocess.run("tar -cf backup.tar iss bundle".split(), check=True)
publish("iss", "rev", "deny 16, deny 17", "--urgent")
must("issuer export iss parcel"), must("device import truck parcel")
need("deny 17" in active("truck", "rev"), "the truck lacks the revocation")

if CONTROL:
    remove("iss")
subprocess.run("tar -xf backup.tar".split(), check=True)
job = run("issuer publish iss rev bundle")
run("issuer export iss parcel"), run("device import truck parcel")
got, status = active("truck", "rev"), run("issuer status iss")
done("deny 17" in got, f"the job exits with {job.returncode}, status then with {status.returncode}, and the truck runs {got!r}")
