"""A thief with a runner's secrets publishes through the bucket. On A, `revoke` waits for the root holders. A routine rotation
that B proposed earlier then comes back signed.

Runbook 4 says that `accept` of any other root is refused meanwhile. Instead B accepts it and signs the thief's bundle with the new
key, and neither machine's status asks for the revocation any more. `--control` has A propose and accept the rotation.
"""

import shutil

from rigs.bucket import CONTROL, Door, active, done, join, must, need, publish, run
from rigs.conflicts import carry, share_keys

Door("A")
a, b = (must(f"issuer keygen {name}.key").stdout.strip() for name in "ab")
must(f"issuer init A --stamp-bits 8 --state s3://fleet/i --root-key {a} --root-key {b} --threshold 2")
must("issuer sign A/next-root --key a.key --key b.key"), must("issuer accept A A/next-root")
shutil.copy("A/trust.json", ".")
join("B"), join("thief", ["release"]), must("device init truck --trust trust.json")
publish("A", "deny 17", "--urgent")

rotator, other = "AB" if CONTROL else "BA"
run(f"issuer rotate {rotator}"), shutil.copy(f"{rotator}/next-root", "rotation")
publish("thief", "allow all", "--urgent")
need("nothing is revoked" in run("issuer revoke A --overrule").stderr, "the revocation does not wait for signatures")
must("issuer sign rotation --key a.key --key b.key")
accept = run(f"issuer accept {rotator} rotation")
share_keys(rotator, other), carry(rotator, "truck")
is_silent = all(r.returncode == 0 and not r.stderr for r in (accept, run("issuer status A"), run("issuer status B")))
done(not is_silent, f"accept and each status pass in silence: {is_silent}; the truck runs {active('truck')}")
