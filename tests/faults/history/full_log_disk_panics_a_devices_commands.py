"""A truck's script sends all output to a log file, with `>>FILE 2>&1`, and that file's disk is full. The truck's own disk is sound.
Right: each command does its work, and its exit status says so. An import that fails still exits with 1. With --control the log has room.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import subprocess

from rigs.offices import BIN, CONTROL, ENV, active, done, must, publish


def logged(line):
    with open("job.log" if CONTROL else "/dev/full", "a") as log:
        return subprocess.run([BIN, "device", *line.split()], env=ENV, stdout=log, stderr=log, timeout=90).returncode


for fleet in ("iss", "other"):
    must(f"issuer init {fleet} --stamp-bits 8"), publish(fleet, "rev", "deny 17", "--urgent"), must(f"issuer export {fleet} {fleet}.parcel")
RIGHT = {"init truck --trust iss/trust.json": 0, "import truck iss.parcel": 0, "export truck out": 0, "import truck other.parcel": 1}
codes = {line: logged(line) for line in RIGHT}
done(codes == RIGHT and active("truck", "rev") == "deny 17", f"the commands exit with {codes}")
