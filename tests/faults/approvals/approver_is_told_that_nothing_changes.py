"""A proposer gives one file of an OPA bundle two `path` records in its PAX header. `approve` goes by the first, and says
that the files are the same. OPA and GNU tar go by the last, so the list of revoked badges vanishes and the door opens.
Right: the proposal is refused, or the approver sees more than for a bundle that was only packed again.
With --control the file has only the second name.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import gzip
import re
import shutil
import subprocess
import tarfile

from rigs.approvers import approve, attempt, give_to_panel, propose, release
from rigs.wires import CONTROL, done, fleet, need, run

need(shutil.which("opa"), "opa is needed")
RULE = b"package door\ndefault open := true\nopen := false if input.badge in data.revoked\n"


def member(name, data, kind=tarfile.REGTYPE):
    head = tarfile.TarInfo(name)
    head.size, head.type = len(data), kind
    return head.tobuf(tarfile.USTAR_FORMAT) + data + bytes(-len(data) % 512)


def bundle(*paths, level=9):
    records = b"".join(b"%d path=%s\n" % (len(path) + 9, path) for path in paths)
    pax = member("pax", records, tarfile.XHDTYPE) if paths else b""
    return gzip.compress(member("door.rego", RULE) + pax + member("revoked/data.json", b'["b17"]\n') + bytes(1024), level, mtime=0)


def door_opens():
    run("issuer export iss parcel"), run("device import truck parcel"), shutil.copy("truck/active/rev", "b.tar.gz")
    line = "opa eval --bundle b.tar.gz --stdin-input --format raw data.door.open"
    return subprocess.run(line.split(), input='{"badge": "b17"}', capture_output=True, text=True, check=True).stdout.strip() == "true"


def view(data):
    """What an approver is shown, without hashes, sizes and dates. It is `None` if the bundle is refused."""
    if propose("rev", data, flags="").returncode or (shown := attempt("approve proposal")).returncode:
        return None
    return re.sub(r"\(.*?\)|[0-9a-f]{64}|\d+", "", shown.stdout + shown.stderr)


fleet(), run("device init truck --trust trust.json"), give_to_panel("rev"), release("rev", bundle())
need(not door_opens(), "the revocation has no effect")
repacked = view(bundle(level=1))
need(repacked, "a bundle that was only packed again is refused")
shown = view(bundle(b"revoked/old.txt") if CONTROL else bundle(b"revoked/data.json", b"revoked/old.txt"))
if shown != repacked:
    done(True, "the proposal is refused, or the approver is shown a change")
is_signed, text = approve()
need(is_signed, text)
run("issuer submit iss proposal")
need(door_opens(), "this OPA goes by the first name")
done(False, f"the revoked badge opens the door, and the approvers were shown only: {text.split(chr(10) * 2)[1]!r}")
