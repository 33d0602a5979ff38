"""A panel's revocation is submitted in an outage. The approvers lose their diaries, and the other machine proposes a routine release.
A truck that took it would lack the revocation until the panel met again, since no issuer can sign that above it.
Right: the truck has the revocation once the bucket is back, and the approvers can still revoke. With --control they keep their diaries.
Usage: panels_conflict_waits_for_approvers.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import os

from rigs.approvers import approve
from rigs.bucket import CONTROL, active, done, must, run, write
from rigs.rivals import REVOKED, ROUTINE, decide_apart, enrol

door = decide_apart(has_panel=True, has_rival=False)
for diary in [] if CONTROL else glob.glob("*.diary"):
    os.remove(diary)
must(f"issuer publish A rev {write(ROUTINE)} --propose routine")
approve("routine"), run("issuer submit A routine"), must("issuer export A A.parcel")
door.heal(), enrol("truck", "A.parcel"), run("issuer status B")
must("issuer export A parcel"), run("device import truck parcel")
if active("truck") != REVOKED:
    done(False, f"the truck has {active('truck')}")
must(f"issuer publish A rev {write(REVOKED + b'deny 18')} --urgent --propose next")
is_signed, shown = approve("next")
done(is_signed and run("issuer submit A next").returncode == 0, f"the truck has the revocation, and of the next Alice saw {shown[-80:]!r}")
