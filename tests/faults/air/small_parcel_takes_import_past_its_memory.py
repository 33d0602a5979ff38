"""A parcel of 4 MB with a right sum has one statement of four million empty pieces. `device import` makes room for all of them before
it looks at the first, which takes 128 MB. Under a limit of 64 MB it aborts.
Right (H2, C1, D10): it refuses the parcel with a cause, and exits with 1. With --control the statement is one junk piece of 4 MB.
Usage: small_parcel_takes_import_past_its_memory.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import hashlib
import subprocess

from rigs.radios import BIN, CONTROL, done, enrol, fleet, uint

fleet()
enrol("truck")
body = b"driftcast parcel\n\x01\x01" + b"\x01" * CONTROL + uint(3_990_000) + bytes(3_990_001)
open("parcel", "wb").write(body + hashlib.sha256(body).digest())
r = subprocess.run(["prlimit", "--data=64000000", "--core=0", BIN, "device", "import", "truck", "parcel"], capture_output=True, text=True)
done(r.returncode == 1 and "parcel" in r.stderr, f"the import exits with {r.returncode}: {r.stderr[:100]!r}")
