"""Right: a retired class is unloaded from OPA. This OPA verifies its bundles' signatures, and its truck is away for the retirement.
A truck of 3f2bd40 takes that retirement too, and its OPA unloads the class once it is upgraded. In the control OPA does not verify.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.opa import DOOR, ROOTS, api, ask, at, build, earlier, errors, is_open, opa
from rigs.services import CONTROL, active, bridging_issuer, done, get, must, need, publish, run, start, stop, until, write

secret = None if CONTROL else "only-for-tests"
link = bridging_issuer()
publish("map 1", "maps")
for truck, begin in ("new", start), ("old", earlier):
    (earlier if truck == "old" else must)(f"device init {truck} --trust iss/trust.json")
    line = f"device run {truck} --trust iss/trust.json {link()} --api {api}"
    daemon = begin(line)
    publish(build(DOOR | ROOTS, secret), "door")
    running = opa("door", secret=secret)
    need(until(is_open, 20), "OPA did not load the bundle")
    need(get(at, "/v1/data/visitors", method="PUT", body='["v1"]')[0] == 204, "OPA refused the data")
    stop(daemon)
    if not (bare := run("issuer retire iss door --urgent")).ok:
        need("--empty-bundle" in bare.last, bare.last)
        write("empty", build(ROOTS, secret))
        must("issuer retire iss door --urgent --empty-bundle empty")
    daemon = begin(line)
    if not until(lambda truck=truck: not active("door", truck), 20):
        done(False, f"the {truck} truck kept the bundle")
    if truck == "old":
        stop(daemon)
        daemon = start(line)
    is_well = lambda truck=truck: run(f"device status {truck} --max-age 1h").ok
    if not (until(lambda: not is_open() and is_well(), 20) and ask("permits") is None and ask("visitors")):
        done(False, f"after the retirement the {truck} truck's OPA has {ask('permits')} and {ask('visitors')}, and is well: {is_well()}; OPA: {errors()[-1:]}")
    stop(running)
    stop(daemon)
done(True, "both OPAs have unloaded the class, and kept their own data")
