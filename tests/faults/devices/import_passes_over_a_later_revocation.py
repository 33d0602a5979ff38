"""`device import` succeeds, although the parcel's revocation is the latest and cannot take effect.

The issuer rotates its keys, and publishes a delegated class. The delegate has no daemon, so its later revocation is of the
old epoch, with a lower version. The truck must take it, or the import must fail. `--control` leaves out the rotation.
"""

from rigs.bucket import CONTROL, active, done, must, need, publish
from rigs.conflicts import carry, delegate

must("issuer init A --stamp-bits 8")
delegate("D")
must("device init T --trust trust.json")
if not CONTROL:
    must("issuer rotate A")
publish("A", "deny 1\n")
need(carry("A", "T").returncode == 0, "the truck took no parcel")
publish("D", "deny 1 17\n", "--urgent")
r = carry("D", "T")
done(b"17" in active("T") or r.returncode != 0, f"the import exited with {r.returncode}, and the truck has {active('T')}")
