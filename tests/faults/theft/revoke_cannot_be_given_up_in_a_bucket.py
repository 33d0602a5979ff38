"""A `revoke` waits for signatures, and turns out to be a false alarm. The operator deletes both files, as runbook 4 says.

That must give it up. Instead status warns of it, and `rotate` is refused, until the keys are revoked. `--control` has no bucket.
"""

import glob
import os
import shutil

from rigs.bucket import CONTROL, done, init, join, last, must, need, run

must("issuer init A --stamp-bits 8") if CONTROL else init()
shutil.move(*glob.glob("A/keys/root*"), "root.key")
need("nothing is revoked" in run("issuer revoke A").stderr, "the revocation does not wait for signatures")
CONTROL or join("B")
is_guarded = CONTROL or "has proposed a revocation" in run("issuer rotate B --key root.key").stderr
os.remove("A/next-root"), os.remove("A/waiting-revocation")
result = run("issuer rotate A --key root.key")
warns = [name for name in ("A" if CONTROL else "AB") if "revocation" in run(f"issuer status {name}").stderr]
done(
    is_guarded and result.returncode == 0 and not warns,
    f"B is refused: {is_guarded}; rotate exits with {result.returncode}: {last(result)}; status warns on {warns}",
)
