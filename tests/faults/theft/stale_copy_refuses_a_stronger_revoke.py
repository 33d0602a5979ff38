"""A plain `revoke` waits for signatures. Then c853730, which keeps no copy, proposes `revoke --overrule` in the same directory,
and the root holder signs that. A second `revoke` that is killed between its two writes leaves the same files.

`accept` must take it: it was asked for last, and does more. Instead it says that this root would cancel a revocation.
`--control` proposes both with this program.
"""

import glob
import shutil

from rigs.offices import CONTROL, done, earlier, last, must, need, run

must("issuer init iss --stamp-bits 8")
shutil.move(*glob.glob("iss/keys/root*"), "root.key")
for flags, program in (("", None), ("--overrule", None if CONTROL else earlier("DRIFTCAST_C853730"))):
    need("nothing is revoked" in run(f"issuer revoke iss {flags}", program).stderr, "the revocation does not wait for signatures")
must("issuer sign iss/next-root --key root.key")
result = run("issuer accept iss iss/next-root")
done("epoch 2" in result.stdout, f"accept exits with {result.returncode}: {last(result)}")
