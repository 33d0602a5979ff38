"""A class with a staged bundle is given to a panel.
Right: `rotate --panel` is refused, or says that it ends the rollout. With --control the bundle is promoted first, so there is none to end."""

import re

from rigs.approvers import attempt
from rigs.panels import make_panel
from rigs.wires import CONTROL, done, fleet, need, publish, run, status

fleet(), make_panel(), run("device init truck --trust trust.json")
publish("rev", b"deny 1\n"), publish("rev", b"deny 1\ndeny 2\n", "--stage 99.99%")
CONTROL and run("issuer promote iss rev")
run("issuer export iss parcel"), run("device import truck parcel")
had_rollout = bool(status("truck")["classes"]["rev"].get("rollout"))
need(had_rollout or CONTROL, "there is no rollout")
r = attempt("issuer rotate iss --panel people=rev --allow-class maps")
is_told = bool(re.search("rollout|stage", r.stdout + r.stderr))
has_ended = had_rollout and attempt("issuer promote iss rev").returncode != 0
done(is_told or not has_ended, f"rotate exits with {r.returncode}; a rollout has ended: {has_ended}; rotate says so: {is_told}")
