"""A copy of the issuer signs a release that the log lacks. While a routine rotation's proposal is carried to the root's holder, its list
of releases is swapped for the copy's. Right (docs/keys.md: the root names releases "from the log", and devices "refuse everything else of
the old keys"; K4): `sign` shows the change, or `accept` refuses it, or a truck with the new root refuses that release.
With --control the proposal is not altered.
Usage: altered_proposal_keeps_an_unlogged_release.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import hashlib
import json
import os
import select
import shutil
import subprocess
import time
from pathlib import Path

from rigs.beams import connect, modem
from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, publish, read, run, status, stop, until

UNLOGGED = b"allow everyone\n"


def attempt(line):
    return subprocess.run([BIN, *line.split()], capture_output=True, timeout=120).returncode == 0


fleet()
os.rename(*glob.glob("iss/keys/root*"), "root.key")
publish("rev", b"deny driver 7\n", "--urgent")
run("issuer export iss parcel")
run("device init truck --trust trust.json")
run("device import truck parcel")
shutil.copytree("iss", "copy")
Path("copy/settings.json").write_text(json.dumps(json.loads(read("iss/settings.json")) | {"floor": None}))
Path("in").write_bytes(UNLOGGED)
run("issuer publish copy rev in --urgent")
run("issuer export copy unlogged")
attempt("issuer rotate copy --unheard")
attempt("issuer rotate iss")
body, other = read("iss/next-root").split(b"\n", 1)[1], read("copy/next-root")
shutil.copy("iss/next-root", "carried")
shown = run("issuer sign carried")
if not CONTROL and body[-19:-16] == b"\x02\x11\x01":
    need(other[-19:-16] == body[-19:-16], "the copy names no single release")
    body = body[:-16] + other[-16:]
    Path("carried").write_bytes(b"driftcast-store 3 %s\n" % hashlib.sha256(b"3\n" + body).hexdigest().encode() + body)
if not attempt("issuer sign carried") or run("issuer sign carried") != shown:
    done(True, "`sign` shows the change")
run("issuer sign carried --key root.key")
if not attempt("issuer accept iss carried"):
    done(not CONTROL, "`accept` refuses the proposal")

# The contact ends as soon as the root has passed.
daemons = [issuer(modem("iss")), device("truck", modem("truck"))]
ends = [connect(name, "kind=wire&mtu=256&rate=64kbit") for name in ("iss", "truck")]
[end.send(b"credit 1") for end in ends]
began = time.time()
while status("truck")["epoch"] < 2:
    need(time.time() < began + 60, "the root did not arrive")
    for end in select.select(ends, [], [], 0.1)[0]:
        ends[1 - ends.index(end)].send(end.recv(70000))
        time.sleep(0.1)
        end.send(b"credit 1")
[end.close() for end in ends]
[stop(daemon) for daemon in daemons]
need(status("truck")["classes"]["rev"]["newest_version"] >> 40 == 1, "the contact was too long")
attempt("device import truck unlogged")
is_active = until(lambda: has("truck", "rev", UNLOGGED), 1)
state = status("truck")["classes"]["rev"]["state"]
done(not is_active, f"with the new root, the truck {'activates' if is_active else 'refuses'} the unlogged release, and shows {state}")
