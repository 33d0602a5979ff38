"""Helpers for scripts that roll back or halt on a machine which may have missed a revocation."""

import os
import shlex
import sys

from rigs.bucket import BIN, done, has_worked, last, need, run


def offered(refusal):
    """The commands that a refusal gives, without the program's name."""
    return [" ".join(shlex.split(line)[1:]) for line in refusal.stderr.splitlines() if line.startswith("  ")]


def go_back(line, unheard=False):
    """Runs a rollback or a halt. If that is refused, runs the routine command that the refusal gives, or the one with `--unheard`."""
    r = run(line)
    if has_worked(r):
        return r
    ways = [way for way in offered(r) if ("--unheard" in way) == unheard]
    if len(ways) != 1:
        done(False, f"{line} was refused without the command that was wanted: {r.stderr}")
    r = run(ways[0])
    if not has_worked(r):
        done(False, f"the refusal gave `{ways[0]}`, which fails: {last(r)}")
    return r


def issuers_run_earlier():
    """From now on, 0.2.0 runs every `issuer` command. Its rollbacks and halts may have an urgent version that no release has.
    Returns a function that upgrades them."""

    def use(program):
        for name, rig in sys.modules.items():
            if name.startswith("rigs.") and name != __name__ and hasattr(rig, "BIN"):
                rig.BIN = program

    earlier = os.environ.get("DRIFTCAST_8E85C00")
    need(earlier, "DRIFTCAST_8E85C00 is not set")
    with open("mixed", "w") as script:
        script.write(f'#!/bin/sh\n[ "$1" = issuer ] && exec {shlex.quote(earlier)} "$@"\nexec {shlex.quote(BIN)} "$@"\n')
    os.chmod("mixed", 0o755)
    use(os.path.abspath("mixed"))
    return lambda: use(BIN)
