"""Someone with the issuer's files and no key deletes a line from the middle of the log, and adds the name of a page that
never existed, with a folder of that name in ISSUER/log. A page that cannot be read excuses any line, so `issuer status` passes.
Right: both fail. With --control no page's name is added.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import hashlib
import json
import pathlib

from rigs.bucket import CONTROL, done, must, need, publish, run

must("issuer init A --stamp-bits 8")
hidden = [publish("A", text) for text in ("deny 17", "allow all", "deny 17 and 18")][1]["version"]
for path in map(pathlib.Path, ("A/catalog", "A.floor/issuer-a", "A.floor/issuer-b")):
    header, body = path.read_bytes().split(b"\n", 1)
    content, form = json.loads(body), header.split()[1]
    log = content.get("state", content)["log"]
    log["recent"] = [line for line in log["recent"] if line["version"] != hidden]
    log["pages"] += [] if CONTROL else ["0123456789abcdef"]
    body = json.dumps(content).encode()
    path.write_bytes(b"driftcast-store %s %s\n%s" % (form, hashlib.sha256(form + b"\n" + body).hexdigest().encode(), body))
CONTROL or pathlib.Path("A/log/0123456789abcdef").mkdir(parents=True)
log, status = run("issuer log A --json"), run("issuer status A --json")
need(str(hidden) not in log.stdout, "the line is still there")
is_told = json.loads(status.stdout or "{}").get("tampered_log")
done(
    log.returncode and status.returncode,
    f"without a line, log exits {log.returncode} and status {status.returncode}; tampered_log is {is_told}",
)
