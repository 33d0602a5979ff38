"""A rotation's file is with the root holders when ISSUER/keys is stolen, with that rotation's new keys. The operator runs `revoke`.
The signed rotation is then carried back to ISSUER/next-root and accepted from there, as docs/keys.md shows.

`accept` must refuse it, or status must go on asking for the revocation. Instead the stolen keys come into force, status has no
warning, and a truck takes the thief's bundle. `--control` accepts the file from another path.
"""

import glob
import shutil

from rigs.offices import CONTROL, active, copy, done, must, need, publish, run

a, b = (must(f"issuer keygen {name}.key").stdout.strip() for name in "ab")
must(f"issuer init iss --stamp-bits 8 --root-key {a} --root-key {b} --threshold 2")
must("issuer sign iss/next-root --key a.key --key b.key"), must("issuer accept iss iss/next-root")
publish("iss", "rev", "deny 17"), must("device init t --trust iss/trust.json")

run("issuer rotate iss"), copy("iss/next-root", "rotation")
copy("iss/keys", "stolen")
need("nothing is revoked" in run("issuer revoke iss").stderr, "the revocation does not wait for signatures")
must("issuer sign rotation --key a.key --key b.key")
file = "rotation" if CONTROL else shutil.copy("rotation", "iss/next-root")
accept, status = run(f"issuer accept iss {file}"), run("issuer status iss")
is_silent = all(r.returncode == 0 and not r.stderr for r in (accept, status))
must("issuer export iss parcel"), must("device import t parcel")

run("issuer join thief --trust iss/trust.json " + " ".join(f"--key {key}" for key in glob.glob("stolen/*")))
publish("thief", "rev", "allow all", "--urgent", how=run), run("issuer export thief forged"), run("device import t forged")
done(not is_silent, f"accept and status pass in silence: {is_silent}; the truck runs {active('t', 'rev')!r}")
