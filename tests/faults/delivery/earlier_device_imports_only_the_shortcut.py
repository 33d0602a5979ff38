"""A revocation is replaced by a routine release of 3 MB. A new device of the release c62db97, with a cap of V MB (12), imports the issuer's parcel.
Right: the newest release is active, or the import fails (C15, O9). With --control the first release is not urgent, so the parcel has no shortcut.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess

from rigs.wires import CONTROL, done, fleet, has, need, publish, run

OLD, CAP = os.environ.get("IMPORTER") or os.environ.get("DRIFTCAST_C62DB97"), os.environ.get("V") or 12
need(OLD, "DRIFTCAST_C62DB97 is not set")


def old(line):
    return subprocess.run([OLD, *line.split()], capture_output=True, text=True)


fleet()
first, newest = os.urandom(3_000_000), os.urandom(3_000_000)
revoked = first + os.urandom(500)
publish("rev", first), publish("rev", revoked, "" if CONTROL else "--urgent"), publish("rev", newest)
run("issuer export iss parcel")
need(old(f"device init d --trust trust.json --storage-cap-mb {CAP}").returncode == 0, "init fails")
r = old("device import d parcel")
ok = has("d", "rev", newest)
holds = "the newest" if ok else "the revocation" if has("d", "rev", revoked) else "nothing"
text = old("device status d").stdout
again = old("device import d parcel")
done(ok or r.returncode != 0, f"the import exits with {r.returncode} and says {r.stdout + r.stderr!r}; the device has {holds}; a second import {'mends' if has('d', 'rev', newest) else 'does not mend'} it: {again.stdout!r}")
