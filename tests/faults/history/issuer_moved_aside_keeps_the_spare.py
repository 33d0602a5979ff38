"""An issuer with `--floor` is moved aside, a parcel is exported from there, and its backup is restored at the old path.

The restored issuer must revoke, although the other has its spare. `--control` leaves out the export.
"""

import os

from rigs.offices import CONTROL, copy, done, last, must, publish, run

must(f"issuer init A --stamp-bits 8 --floor {os.path.abspath('spare')}"), publish("A", "rev", "deny 1")
copy("A", "backup"), os.rename("A", "A.old")
if not CONTROL:
    must("issuer export A.old parcel")
copy("backup", "A")
r = publish("A", "rev", "deny 1 17", "--urgent", how=run)
done(r.returncode == 0, f"the restored issuer's revocation gave {r.returncode}: {last(r)}")
