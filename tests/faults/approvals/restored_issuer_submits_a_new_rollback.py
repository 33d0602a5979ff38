"""An issuer is restored, and a panel then approves an urgent rollback that was proposed since.
Right: `submit` publishes it, and the log calls it a rollback.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import json

from rigs.approvers import approve, attempt
from rigs.offices import copy, remove
from rigs.proposals import approved, panels_fleet
from rigs.wires import done, need, run

last_line = lambda: json.loads(run("issuer log iss --json").splitlines()[-1])
panels_fleet(), run("issuer submit iss " + approved("first", b"deny 1"))
first = last_line()["version"]
run("issuer submit iss " + approved("second", b"allow all"))
copy("iss", "backup"), remove("iss.floor"), copy("backup", "iss")
attempt("issuer status iss")
run(f"issuer rollback iss rev {first} --urgent --propose proposal")
need("was restored" in run("approve proposal"), "the restore was not noticed")
need(approve()[0], "the approval")
submit = attempt("issuer submit iss proposal")
done(not submit.returncode and last_line()["kind"] == "rollback", f"submit exits with {submit.returncode}: {submit.stderr.strip()}")
