"""Right: a retired class is unloaded from OPA. This OPA verifies its bundles' signatures. In the control it does not.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.opa import DOOR, ROOTS, api, build, errors, is_open, opa
from rigs.services import CONTROL, active, done, issuer, must, need, publish, start, until

secret = None if CONTROL else "only-for-tests"
link = issuer()
must("device init t --trust iss/trust.json")
start(f"device run t --trust iss/trust.json {link()} --api {api}")
publish(build(DOOR | ROOTS, secret), "door")
opa("door", secret=secret)
need(until(is_open, 20), "OPA did not load the bundle")
must("issuer retire iss door --urgent")
need(until(lambda: not active("door"), 20), "the truck kept the bundle")
ok = until(lambda: not is_open(), 20)
done(ok, f"after the retirement door/open is {is_open()}; OPA: {errors()[-1:]}")
