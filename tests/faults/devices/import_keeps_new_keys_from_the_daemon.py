"""After a theft, the operator replaces a running truck's trust file, and imports with its config before any reload.
Right: the thief's parcel is refused, and the operator's is taken. With --control the daemon is stopped first.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.reloads import configure
from rigs.services import CONTROL, active, done, must, need, publish, run, start, status, stop, until

must("issuer init iss --stamp-bits 8")
configure("t.toml", data="t", trust="iss/trust.json")
must("device init --config t.toml")
truck, seen = start("device run --config t.toml"), []
need(until(lambda: status()["daemon"] == "running", 60), "the daemon did not start")
shutil.copytree("iss", "thief")
run("issuer revoke iss")
if CONTROL:
    stop(truck)
for signer in ("thief", "iss"):
    publish(signer, flags="--urgent", at=signer)
    run(f"issuer export {signer} {signer}.parcel")
    seen.append((run(f"device import --config t.toml {signer}.parcel").ok, active()))
done(seen == [(False, None), (True, b"iss")], f"the imports' success and the bundle after each: {seen}")
