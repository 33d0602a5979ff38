"""The issuer's user has reached its limit on threads, and the operator exports a revocation.
Right: the export succeeds, since nobody holds the directory's lock. With --control the limit is far away."""

import os
import shutil

from rigs.offices import BIN, CONTROL, DIR, active, done, last, must, publish, run

USER = 61873

shutil.copy(BIN, "driftcast"), os.chmod(DIR, 0o777)
with open("limited", "w") as script:
    script.write(f'#!/bin/sh\nexec setpriv --reuid {USER} --regid {USER} --clear-groups prlimit --nproc="$THREADS" ./driftcast "$@"\n')
os.chmod("limited", 0o755)
must("issuer init A --stamp-bits 8", "./limited", THREADS="500"), must("device init truck --trust A/trust.json")
publish("A", "rev", "deny 17", "--urgent", "./limited", THREADS="500")
export = run("issuer export A parcel", "./limited", THREADS="500" if CONTROL else "1")
run("device import truck parcel")
done(export.returncode == 0 and active("truck", "rev") == "deny 17", f"export exits with {export.returncode}: {last(export)}")
