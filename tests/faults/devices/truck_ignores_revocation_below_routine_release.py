"""A truck is handed a revocation that its routine release leaves out, and says that all is well.

B publishes a revocation without the bucket, and writes a parcel, as runbook 9 says. While that is on its way, a job
publishes routinely on A, and the truck takes that. Then the parcel is imported. The truck must take the revocation, or
else `--max-age` must fail. `--control` leaves out the job.
"""

from rigs.bucket import CONTROL, active, done, init, join, must, need, publish, run
from rigs.conflicts import carry, on_device

init(), join("B")
must("device init T --trust trust.json")
publish("A", "deny 1\n")
must("issuer status B")
publish("B", "deny 1 2\n", "--urgent --without-store")
must("issuer export B revocation.parcel --without-store")
if not CONTROL:
    publish("A", "deny 1\n# routine\n")
need(carry("A", "T").returncode == 0, "the truck did not take A's release")
imported = run("device import T revocation.parcel").returncode
checked, shown = run("device status T --max-age 1h").returncode, on_device("T")
done(
    active("T") == b"deny 1 2\n" or checked != 0,
    f"the truck has {active('T')} and is {shown['state']}, with missing_urgent_version {shown.get('missing_urgent_version')}; "
    f"import exited with {imported}, and --max-age with {checked}",
)
