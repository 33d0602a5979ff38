"""A plain `revoke` waits for signatures. Then `revoke --overrule` is proposed in the same directory, and the root holder signs that.
The copy is still the first one's, as when the second command is killed between its two writes.

`accept` must take it: it was asked for last, and does more. Instead it says that this root would cancel a revocation.
`--control` leaves the second one's copy.
"""

import glob
import shutil

from rigs.offices import CONTROL, done, last, must, need, run

must("issuer init iss --stamp-bits 8")
shutil.move(*glob.glob("iss/keys/root*"), "root.key")
for flags, copy in (("", "first"), ("--overrule", "second")):
    need("nothing is revoked" in run(f"issuer revoke iss {flags}").stderr, "the revocation does not wait for signatures")
    shutil.copy("iss/waiting-revocation", copy)
shutil.copy("second" if CONTROL else "first", "iss/waiting-revocation")
must("issuer sign iss/next-root --key root.key")
result = run("issuer accept iss iss/next-root")
done("epoch 2" in result.stdout, f"accept exits with {result.returncode}: {last(result)}")
