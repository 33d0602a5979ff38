"""Signing a conflict's winner again after a rotation takes a later revocation from a truck.

B and then C publish a revocation without the bucket, and a truck takes C's. A rotates the keys and publishes routinely.
B comes back, so A signs B's revocation again, above its own release. Nobody has decided anything against C's, which is
the latest, so the truck must keep it. `--control` leaves out the rotation.
"""

from rigs.bucket import CONTROL, active, done, init, join, must, need, publish, run
from rigs.conflicts import carry, on_device

init(), join("B"), join("C")
must("device init T --trust trust.json")
publish("A", "deny 1\n")
must("issuer status B"), must("issuer status C")
publish("B", "deny 1 2\n", "--urgent --without-store")
publish("C", "deny 1 2 3\n", "--urgent --without-store")
carry("C", "T", "--without-store")
need(active("T") == b"deny 1 2 3\n", "the truck did not take the later revocation")
if not CONTROL:
    must("issuer rotate A")
publish("A", "deny 1\n# routine\n")
run("issuer status B"), run("issuer status A")
r = carry("A", "T")
done(
    active("T") == b"deny 1 2 3\n", f"the truck has {active('T')}, is {on_device('T')['state']}, and its import exited with {r.returncode}"
)
