"""3f2bd40 rotates, and publishes a panel's class with its one key. A truck of 3f2bd40 takes that, and is then upgraded.
Right: this program signs nothing alone, and after its rotation the panel's revocation reaches that truck and another.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

from rigs import offices
from rigs.panels import publish_approved
from rigs.proposals import panels_fleet
from rigs.wires import done, has, need, run

OLD = offices.earlier("DRIFTCAST_3F2BD40")
panels_fleet(), publish_approved("iss", "rev", b"deny 17"), run("issuer export iss first")
need(offices.run("issuer rotate iss", OLD).returncode == 0, "no rotation")
alone = offices.publish("iss", "rev", "allow some", "--urgent", None, offices.run)
if "issuer rotate" not in alone.stderr or not alone.returncode:
    done(False, f"publish with one key exits with {alone.returncode}: {alone.stderr}")
offices.publish("iss", "rev", "allow all", "--urgent", OLD, offices.run), offices.run("issuer export iss second", OLD)
for name, program in [("old", OLD), ("new", None)]:
    for line in (f"init {name} --trust trust.json", f"import {name} first", f"import {name} second"):
        offices.run("device " + line, program)
need(has("old", "rev", b"allow all\n"), "the earlier truck did not take the release")
run("issuer rotate iss"), publish_approved("iss", "rev", b"deny 17 18"), run("issuer export iss third")
run("device import old third"), run("device import new third")
status = offices.run("issuer status iss")
has_it = [has(name, "rev", b"deny 17 18") for name in ("old", "new")]
done(all(has_it) and not status.returncode, f"the trucks have the revocation: {has_it}; status: {status.stderr}")
