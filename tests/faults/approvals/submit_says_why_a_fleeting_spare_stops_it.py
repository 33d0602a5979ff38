"""The issuer's spare is lost after each command, as in a container that has no volume for it. A panel approves a revocation.
Right: `submit` takes it, or says to keep the spare, and takes the next proposal once that is done. With --control the spare lasts.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.approvers import attempt
from rigs.offices import remove
from rigs.proposals import approved, panels_fleet
from rigs.wires import CONTROL, done

panels_fleet(), CONTROL or remove("iss.floor")
approved("first", b"deny 17"), CONTROL or remove("iss.floor")
submit = attempt("issuer submit iss first")
if "keep the spare" in submit.stderr:
    remove("iss.floor")
    submit = attempt("issuer submit iss " + approved("second", b"deny 17"))
done(submit.returncode == 0, f"submit exits with {submit.returncode}: {submit.stderr.strip()}")
