"""A job's standard output is a file on a full disk. Its `publish` and `revoke` make their change, and then cannot print it.

Status 1 with a bare cause means that nothing has changed, so each must succeed or say that it has made the change. Instead each
says only `No space left on device`. `--control` gives the output room.
"""

import re
import subprocess

from rigs.offices import BIN, CONTROL, ENV, done, last, must

must("issuer init iss --stamp-bits 8")
open("bundle", "w").write("deny 17\n")
misleading = []
for line in ("issuer publish iss rev bundle", "issuer revoke iss"):
    before = must("issuer log iss --json").stdout
    with open("output" if CONTROL else "/dev/full", "w") as output:
        r = subprocess.run([BIN, *line.split()], env=ENV, stdout=output, stderr=subprocess.PIPE, text=True, timeout=120)
    is_bare = r.returncode == 1 and re.fullmatch(r"error: No space left on device \(os error 28\)", last(r))
    if is_bare and must("issuer log iss --json").stdout != before:
        misleading.append(line.split()[1])
done(not misleading, f"these made a change and looked refused: {misleading}")
