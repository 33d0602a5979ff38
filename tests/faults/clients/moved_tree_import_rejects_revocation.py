"""A device is enrolled in card/ with `--check 'rev=sh check.sh'`. The whole tree is then at another path, as when its card is mounted
elsewhere, and a parcel is imported from inside it. Right: check.sh runs, and the revocation is active. The control does not move it.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os

from rigs.services import CONTROL, DIR, active, done, must, publish, run, write

must("issuer init iss --stamp-bits 8")
os.mkdir("card")
write("card/check.sh", "grep -q deny\n")
must(f"device init t --trust {DIR}/iss/trust.json --check", "rev=sh check.sh", cwd="card")
publish(b"deny 17\n", flags="--urgent")
must("issuer export iss parcel")
at = "card" if CONTROL else "mnt"
os.rename("card", at)
result = run(f"device import t --floor t.floor {DIR}/parcel", cwd=at)
done(result.ok and active(at=f"{at}/t") == b"deny 17\n", f"import gives {result.returncode}. {result.last}")
