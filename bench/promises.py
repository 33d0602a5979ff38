#!/usr/bin/env python3
"""Runs real daemons under load and faults, and checks what was seen against the claims in docs/testing.md.

Needs root, for loop devices. It runs in namespaces of its own, so it has no network but its own loopback, and its
mounts and processes end with it.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from checker import doctor
from checker.claims import CLAIMS, History, converges
from checker.clock import LIBRARY, keep_clocks_apart
from checker.machine import Site
from checker.record import Event, Recorder, load
from checker.remote import RemoteRun
from checker.remote_claims import REMOTE_CLAIMS
from checker.rollout_claims import ROLLOUT_CLAIMS
from checker.rollouts import RemoteRolloutRun, RolloutRun
from checker.run import Run

REPOSITORY = Path(__file__).resolve().parent.parent
UNSHARE = ["setpriv", "--pdeathsig=KILL", "unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]


def counts(names: list[str]) -> str:
    return ", ".join(f"{count} {name}" for name, count in sorted(Counter(names).items()))


def judge(events: list[Event]) -> bool:
    history = History(events)
    print(f"publications: {len(history.of['publish'])} submitted, {len(history.acked)} acknowledged")
    print("reads:", counts([read["via"] for read in history.of["read"]]))
    print("faults:", counts([fault["name"] for fault in history.of["fault"]]))
    print(f"junk: {history.of['junk'][0]['frames']} frames")
    print("settled:", ", ".join(f"{one['stage']} in {one['t1'] - one['t0']:.0f} s" for one in history.of["settled"]))
    holds = True
    for claim in CLAIMS + REMOTE_CLAIMS * bool(history.of["remote"]) + ROLLOUT_CLAIMS * bool(history.of["rollouts"]):
        found = list(claim(history))
        adoptions = history.of["adopted"] if claim is converges else []
        verdict = "BROKEN" if found else "OPEN  " if adoptions else "holds "
        print(f"{verdict}  {claim.__name__}" + (f", {len(found)} times" if found else ""))
        for adopted in adoptions:
            print(f"        {adopted['node']} needed `device adopt`; docs/known-issues.md has the open bug of two fast clocks")
        # One fault is read many times over, so the examples are spread out.
        for complaint, evidence in found[:: len(found) // 3 + 1]:
            print(f"        {complaint}: {evidence}")
        holds &= not found
    if not holds:
        return False
    tried, missed = doctor.uncaught(events)
    print(f"doctored records: {tried - len(missed)} of {tried} caught", *missed, sep="\n        MISSED ")
    return not missed


def play(options: argparse.Namespace) -> None:
    # Out of the caller's job control, which may hang up on a daemon that it finds paused.
    os.setsid()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    keep_clocks_apart()
    # Otherwise a busy thread keeps the air waiting for 5 ms at each frame.
    sys.setswitchinterval(0.0005)
    site = Site(options.program, options.inside, Recorder(options.inside / "record.jsonl"), options.earlier)
    yard, road = (RolloutRun, RemoteRolloutRun) if options.rollouts else (Run, RemoteRun)
    (road if options.remote else yard)(site, options.seed, options.bucket).play(options.duration)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="picks the bundles and faults; timing still varies")
    parser.add_argument("--duration", type=float, default=120, metavar="SECONDS", help="how long the faults go on")
    parser.add_argument("--program", type=Path, help="the driftcast binary; by default it is built")
    parser.add_argument("--earlier", type=Path, help="the last release's binary, to start from and to run beside")
    parser.add_argument("--bucket", action="store_true", help="run two issuer machines that share SeaweedFS's S3 server")
    parser.add_argument("--remote", action="store_true", help="reach the trucks by gateways, mirrors and a slow beam")
    parser.add_argument("--rollouts", action="store_true", help="stage, schedule, widen, promote and cancel releases too")
    parser.add_argument("--keep", action="store_true", help="keep the record, logs and disks of a run that passes too")
    parser.add_argument("--judge", type=Path, metavar="RECORD", help="check an earlier run's record.jsonl")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.judge:
        return 0 if judge(load(options.judge)) else 1
    if options.inside:
        play(options)
        return 0
    if os.geteuid() != 0:
        parser.error("it needs root, to mount the disks whose power it cuts")
    if not LIBRARY.exists():
        parser.error("it needs Debian's faketime, to move the daemons' clocks")
    if options.bucket and not shutil.which("weed"):
        parser.error("--bucket needs SeaweedFS's weed")
    if not options.program:
        subprocess.run(["cargo", "build", "--release", "--locked", "-p", "driftcast"], cwd=REPOSITORY, check=True)
    program = options.program or Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target"), "release/driftcast")
    folder = Path(tempfile.mkdtemp(prefix="promises-"))
    print(f"seed {options.seed}, {options.duration:.0f} s of faults, in {folder}", flush=True)
    # A copy, so that a build during the run does not change the program under it.
    inside = [f"--inside={folder}", f"--program={shutil.copy(program, folder)}"]
    if options.earlier:
        inside.append(f"--earlier={shutil.copy(options.earlier, folder / 'driftcast-earlier')}")
    played = subprocess.run([*UNSHARE, sys.executable, __file__, *sys.argv[1:], *inside], check=False)
    passed = played.returncode == 0 and judge(load(folder / "record.jsonl"))
    if passed and not options.keep:
        shutil.rmtree(folder)
    else:
        print(f"the record, logs and disks are in {folder}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
