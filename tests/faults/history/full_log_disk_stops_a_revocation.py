"""A job sends the commands' messages to a log file, with `2>>FILE`, and that file's disk is full. The issuer's own disk is sound.

A revocation must be published, and no command may panic. Instead `publish --urgent` panics at its first line of progress and
signs nothing, and a halt panics after it has taken effect. `--control` leaves room for the log.
"""

import json
import subprocess

from rigs.offices import BIN, CONTROL, ENV, done, must, publish


def logged(line):
    with open("job.log" if CONTROL else "/dev/full", "a") as log:
        return subprocess.run([BIN, *line.split()], env=ENV, stdout=subprocess.DEVNULL, stderr=log, timeout=90).returncode


def lines(cls):
    return sum(json.loads(line)["class"] == cls for line in must("issuer log iss --json").stdout.splitlines())


must("issuer init iss --stamp-bits 8")
publish("iss", "rev", "allow 17"), publish("iss", "maps", "road 1"), publish("iss", "maps", "road 2", "--stage 5%")
open("list", "w").write("deny 17\n")
revocation, halt = logged("issuer publish iss rev list --urgent"), logged("issuer rollback iss maps --json")
done(
    lines("rev") == 2 and {revocation, halt} <= {0, 1},
    f"the revocation exits with {revocation}, signed: {lines('rev') == 2}; the halt exits with {halt}, signed: {lines('maps') == 3}",
)
