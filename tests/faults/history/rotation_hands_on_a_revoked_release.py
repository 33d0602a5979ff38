"""A bundle is published urgently, the keys are rotated, and a revocation replaces the bundle. The issuer is restored from a backup whose
trust file lists that revocation, and rotates. A new truck is enrolled with the new trust file, and imports a parcel from two roots ago.
Right (B3, D2): it refuses the revoked bundle, as c853730 does. With --delegate nothing is restored: the revocation is a delegate's, and
the second rotation removes that delegate. With --control the first bundle is routine, so no root names it.
Usage: rotation_hands_on_a_revoked_release.py DRIFTCAST [--control] [--delegate].  Exit 0: right; 1: fault; 2: could not test."""

import shutil
import subprocess
import sys
from pathlib import Path

from rigs.wires import BIN, CONTROL, done, fleet, has, publish, run, status

OLD, NEW = b"allow driver 7\n", b"deny driver 7\n"
fleet()
publish("rev", OLD, "" if CONTROL else "--urgent")
run("issuer export iss old")
if "--delegate" in sys.argv:
    key = run("issuer keygen office.key").strip()
    run(f"issuer rotate iss --delegate {key}=rev")
    run("issuer join office --trust iss/trust.json --key office.key")
    Path("in").write_bytes(NEW)
    run("issuer publish office rev in --urgent")
    run(f"issuer rotate iss --remove {key}")
else:
    run("issuer rotate iss")
    publish("rev", NEW, "--urgent")
    shutil.move("iss", "lost")
    shutil.rmtree("iss.floor")
    shutil.copytree("lost/keys", "iss/keys")
    for name in "settings.json", "trust.json":
        shutil.copy(f"lost/{name}", "iss")
    run("issuer rotate iss --unheard")
run("device init truck --trust iss/trust.json")
subprocess.run([BIN, "device", "import", "truck", "old"], capture_output=True, timeout=120)
states = {name: it["state"] for name, it in status("truck")["classes"].items()}
is_active = has("truck", "rev", OLD)
done(not is_active, f"the revoked bundle is {'active' if is_active else 'refused'} under the third root, and the truck shows {states}")
