"""A panel's revocation is submitted in an outage, and a later routine release on the other machine. A truck takes the routine one.
Right: once the bucket is back, the truck gets the revocation, as it does in a class with no panel. The control has no routine release.
Usage: panels_conflict_waits_for_approvers.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.bucket import CONTROL, active, done, must, need, run
from rigs.rivals import REVOKED, decide_apart, enrol

decide_apart(has_panel=True, has_rival=not CONTROL).heal()
enrol("truck", "A.parcel")
need([run(f"issuer status {at}").returncode == 0 for at in "BA"] == [CONTROL] * 2, "the status is to fail exactly for a conflict")
must("issuer export A parcel")
run("device import truck parcel")
done(active("truck") == REVOKED, f"the truck has {active('truck')}")
