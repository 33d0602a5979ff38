"""An issuer with `--floor` was made by c853730, and passes `issuer status` after the upgrade. The operator tries the new program's
`export` on a copy of the directory.

The live issuer must still revoke. Instead the copy has claimed its spare, and the live one is refused as a copy.
`--control` leaves out the export.
"""

import os

from rigs.offices import CONTROL, copy, done, earlier, last, must, publish, run

OLD = earlier("DRIFTCAST_C853730")
must(f"issuer init A --stamp-bits 8 --floor {os.path.abspath('spare')}", OLD), publish("A", "rev", "deny 1", program=OLD)
must("issuer status A"), copy("A", "drill")
if not CONTROL:
    run("issuer export drill parcel")
r = publish("A", "rev", "deny 1 17", "--urgent", how=run)
done(r.returncode == 0, f"the live issuer's revocation gave {r.returncode}: {last(r)}")
