"""A process of another user, who may only read the shared folder, holds a shared `flock` on it, as `flock -s DIR backup` does.
No revocation can then be proposed in that folder, or approved there.
Right: as in c853730, the revocation is proposed and approved. With --control the process takes no lock.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import subprocess

from rigs.approvers import approve, give_to_panel, propose
from rigs.wires import CONTROL, done, fleet, need, procs

fleet(), give_to_panel("rev"), os.mkdir("shared"), os.chmod(".", 0o755), os.chmod("shared", 0o755)
line = ([] if CONTROL else ["flock", "--shared", "--no-fork", "shared"]) + ["sh", "-c", "echo; exec sleep 600"]
procs.append(subprocess.Popen(line, user=65534, group=65534, stdout=subprocess.PIPE))
need(procs[-1].stdout.readline(), "the reader did not start")
r = propose("rev", b"deny 17\n", "shared/proposal")
done(r.returncode == 0 and approve("shared/proposal")[0], f"--propose exits with {r.returncode}: {r.stderr.splitlines()[-1:]}")
