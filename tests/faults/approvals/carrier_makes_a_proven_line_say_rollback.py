"""Someone with no key changes one byte of an approved proposal for a new bundle, and corrects its checksum. `submit` takes it,
and the audit lists a proven line of the kind `rollback`, approved by both, although no such bundle was ever published.
Right: each changed file is refused, or is logged as a publication. With --control no byte is changed.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import base64
import hashlib
import json

from rigs.approvers import approve, attempt, give_to_panel, propose, release
from rigs.wires import CONTROL, done, fleet, need, run

fleet(), give_to_panel("rev"), release("rev", b"deny 1\n")
for turn in range(40):
    need(propose("rev", b"allow all %d\n" % turn).returncode == 0 and approve()[0], "the approval")
    parts = open("proposal").read().split("-----")
    header, body = base64.b64decode(parts[2]).split(b"\n", 1)
    form, zeros = header.split()[1], [at for at in range(1, len(body)) if body[at - 1] == body[at] == 0]
    for at in [] if CONTROL else zeros[turn:]:
        changed = body[:at] + b"\x01" + body[at + 1 :]
        sealed = b"driftcast-store %s %s\n%s" % (form, hashlib.sha256(form + b"\n" + changed).hexdigest().encode(), changed)
        open("changed", "w").write("-----".join([*parts[:2], "\n" + base64.encodebytes(sealed).decode(), *parts[3:]]))
        if attempt("issuer submit iss changed").returncode == 0:
            break
    else:
        run("issuer submit iss proposal")
        break
    if json.loads(run("issuer log iss --json").splitlines()[-1])["kind"] != "publication":
        break
run("issuer log iss --export log")
line = json.loads(run("audit log --trust trust.json --json"))["lines"][-1]
done(line["kind"] == "publication", f"a new bundle has a {line['proof']} line of the kind {line['kind']}, approved by {line['approvers']}")
