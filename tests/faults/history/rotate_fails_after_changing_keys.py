"""Right: `issuer rotate` that exits with 1 has changed nothing. docs/reference.md makes an exception only of `revoke`.
A class is delegated and published, the issuer's own key is revoked once, and later the class is taken back with `rotate --remove`.
That exits with 1 although the new root is in force, and running it again fails with "the root lists no key".
With --control the revocation is a plain rotation.
Usage: rotate_fails_after_changing_keys.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json

from rigs.bucket import CONTROL, done, link, must, need, publish, rules, run, start, until


def status():
    return json.loads(run("issuer status A --json").stdout)


must("issuer init A --stamp-bits 8")
key = must("issuer keygen maps.key").stdout.strip()
must(f"issuer rotate A --delegate {key}=maps")
must("issuer join D --trust A/trust.json --key maps.key")
publish("D", rules(), "--urgent", cls="maps")
start(f"issuer run A {link(7000, 7001)}"), start(f"issuer run D {link(7001, 7000)}")
need(until(lambda: status()["classes"], 30), "the issuer never heard the delegate")
must("issuer rotate A" if CONTROL else "issuer revoke A")
must("issuer status A")
before, r = status()["epoch"], run(f"issuer rotate A --remove {key}")
after = status()["epoch"]
done((r.returncode == 0) == (after > before), f"rotate exits {r.returncode}, and the epoch goes from {before} to {after}. {r.stderr.strip()[:110]}")
