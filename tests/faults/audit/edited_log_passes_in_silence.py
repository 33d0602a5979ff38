"""Right: someone with the issuer's files and no key cannot edit its log unnoticed, and no such edit stops a revocation.
Each edit is made in the catalog and both copies of the floor, with correct checksums. With --control nothing is edited.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import pathlib
import shutil

from rigs.bucket import CONTROL, active, done, must, publish
from rigs.trail import audit, carry, edited

EDITS = {
    "deleted": lambda lines: lines.pop(1),
    "cut": lambda lines: lines.pop(),
    "swapped": lambda lines: lines.reverse(),
    "hash": lambda lines: lines[0].update(sha256="00" * 32),
    "machine": lambda lines: lines[2].update(machine="another"),
    "all-machines": lambda lines: [line.update(machine="another") for line in lines],
    "nonsense": lambda lines: lines[1].update(version="x"),
}
for name, edit in EDITS.items():
    must(f"issuer init {name} --stamp-bits 8"), shutil.copy(f"{name}/trust.json", ".")
    publish(name, "allow 17"), publish(name, "deny 17", "--urgent"), publish(name, "deny 17 and 18")
    carry(name)
    for path in map(pathlib.Path, () if CONTROL else (f"{name}/catalog", f"{name}.floor/issuer-a", f"{name}.floor/issuer-b")):
        path.write_bytes(edited(path.read_bytes(), edit))
    before = audit(name)[0]
    publish(name, "deny all", "--urgent"), carry(name)
    after = audit(name)[0]
    must(f"issuer log {name} --acknowledge INCIDENT-1")
    codes = [before, after, audit(name)[0]]
    if codes != ([[0, 0, 0]] * 3 if CONTROL else [[1, 1, 1], [1, 1, 1], [0, 0, 1]]) or active("truck") != b"deny all":
        done(False, f"{name}: log, status and audit exit {codes}, and the truck has {active('truck')}")
    shutil.rmtree("truck"), shutil.rmtree("truck.floor")
done(True, "log, status and audit noticed each edit, and each revocation arrived")
