"""An issuer is backed up during a rollout, which a revocation then ends. The backup comes back without its spare, so the issuer knows
that it was restored. Its status shows the rollout, and the operator halts that with `rollback --urgent`, which names no bundle.

The halt must be refused, or give way to the revocation as a halt without the bucket does. Instead the truck takes the stale general
bundle. `--control` leaves out `--urgent`.
"""

from rigs.offices import CONTROL, active, copy, done, must, need, publish, remove, run

must("issuer init iss --stamp-bits 8"), must("device init truck --trust iss/trust.json")
publish("iss", "rev", "general"), publish("iss", "rev", "staged", "--stage group:pilots")
copy("iss", "backup")
publish("iss", "rev", "general, deny 17", "--urgent")
must("issuer export iss parcel"), must("device import truck parcel")

remove("iss.floor"), copy("backup", "iss")
need("restored" in run("issuer status iss").stderr, "the issuer did not notice the restore")
halt = run("issuer rollback iss rev" + " --urgent" * (not CONTROL))
must("issuer export iss parcel"), run("device import truck parcel")
got, status = active("truck", "rev"), run("issuer status iss")
done("deny 17" in got, f"the halt exits with {halt.returncode}, status then with {status.returncode}, and the truck runs {got!r}")
