"""A plain `revoke` is with the root holder when a delegate's key is stolen too, and the operator runs `revoke --remove KEY`.
The first file is then carried back to ISSUER/next-root, signed.

`accept` must refuse it, and the operator must still be able to remove the key. `--control` accepts the file from another path.
"""

import glob
import os
import shutil

from rigs.offices import CONTROL, copy, done, last, must, need, run

stolen = must("issuer keygen maps.key").stdout.strip()
must("issuer init iss --stamp-bits 8"), must(f"issuer rotate iss --delegate {stolen}=maps")
shutil.move(*glob.glob("iss/keys/root*"), "root.key")

run("issuer revoke iss"), copy("iss/next-root", "first"), must("issuer sign first --key root.key")
need("nothing is revoked" in run(f"issuer revoke iss --remove {stolen}").stderr, "the revocation does not wait for signatures")
file = "first" if CONTROL else shutil.copy("first", "iss/next-root")
is_refused = "a revocation of keys waits" in run(f"issuer accept iss {file}").stderr
again = run("issuer revoke iss")
# The first root reached no device, so the key may sign another for its epoch.
os.remove("root.key.epoch")
run(f"issuer revoke iss --key root.key --remove {stolen}")
status = run("issuer status iss")
is_removed = status.returncode == 0 and stolen not in status.stdout and "revocation" not in status.stderr
done(
    is_refused and f"--remove {stolen}" in again.stderr and is_removed,
    f"accept refuses: {is_refused}; a plain revoke says {last(again)!r}; the key is removed in the end: {is_removed}",
)
