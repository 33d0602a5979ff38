"""A rotation signs a revocation again below its routine successor. A parcel is cut down to that shortcut, whose version is above all of
the old key's. Right (B3, D2): a truck that lacks the revocation takes it. None takes it that has had the successor, or a later
revocation which the issuer has forgotten, and nor does one with the new trust file. That holds for 0.2.0 too.
The successor's holder reports no dispute. With --control the parcel is whole.
Usage: shortcut_signed_again_takes_a_truck_back.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import hashlib
import io
import json
import os
import shutil
import subprocess
from pathlib import Path

from rigs.wires import BIN, CONTROL, done, fleet, need, publish, read, run, status

FIRST, REVOKED, ROUTINE, FORGOTTEN = b"deny 1\n", b"deny 1 2\n", b"deny 1 2 3\n", b"deny 1 2 4\n"


def number(stream):
    low = stream.read(1)[0]
    return low if low < 128 else low - 128 + (number(stream) << 7)


def without_newest(parcel):
    """The issuer's parcel has the roots, the newest release, the shortcut and the heartbeat."""
    stream, statements = io.BytesIO(parcel[:-32]), []
    start = stream.read(len(b"driftcast parcel\n") + 1)
    for _ in range(number(stream)):
        at = stream.tell()
        for _ in range(number(stream)):
            stream.read(number(stream))
        statements.append(parcel[at : stream.tell()])
    kept = [it for it in statements if hashlib.sha256(ROUTINE).digest() not in it]
    need(len(kept) == len(statements) - 1, "the newest release was not found")
    body = start + bytes([len(kept)]) + b"".join(kept) + stream.read()
    return body + hashlib.sha256(body).digest()


def after(program, name, trust, *parcels):
    need(subprocess.run([program, "device", "init", name, "--trust", trust], capture_output=True).returncode == 0, "no device")
    for parcel in parcels:
        subprocess.run([program, "device", "import", name, parcel], capture_output=True, timeout=120)
    return read(f"{name}/active/rev")


fleet()
publish("rev", FIRST)
run("issuer export iss first")
publish("rev", REVOKED, "--urgent")
shutil.copytree("iss", "copy")
Path("copy/settings.json").write_text(json.dumps(json.loads(read("iss/settings.json")) | {"floor": None}))
Path("in").write_bytes(FORGOTTEN)
run("issuer publish copy rev in --urgent")
run("issuer export copy forgotten")
publish("rev", ROUTINE)
run("issuer export iss routine")
run("issuer rotate iss")
run("issuer export iss rotated")
if not CONTROL:
    Path("rotated").write_bytes(without_newest(read("rotated")))
wrong = []
for place, program in enumerate([BIN, os.environ["DRIFTCAST_8E85C00"]]):
    for had, due in ("first", ROUTINE if CONTROL else REVOKED), ("routine", ROUTINE), ("forgotten", FORGOTTEN):
        wrong += [f"{had}{place}"] * (after(program, f"{had}{place}", "trust.json", had, "rotated") != due)
    wrong += [f"new{place}"] * (after(program, f"new{place}", "iss/trust.json", "rotated") == REVOKED)
states = [status(name)["classes"]["rev"]["state"] for name in ("first0", "routine0", "forgotten0")]
done(not wrong and states == ["current" if CONTROL else "fetching"] * 2 + ["disputed"], f"wrong bundles: {wrong}; states: {states}")
