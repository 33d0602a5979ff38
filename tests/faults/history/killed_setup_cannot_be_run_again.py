"""Right: a `join`, a `move` or the first command on a directory of format 1 that is killed can simply be run again.

Each is killed before every rename, sync and request to the bucket. The same line must then succeed, and leave an issuer that
knows its release, has no doubt that it would not have had anyway, and publishes. With --control nothing is killed.
Usage: killed_setup_cannot_be_run_again.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import glob
import itertools
import json
import os
import shutil
import subprocess
import sys

from rigs.bucket import BIN, CONTROL, Door, done, env, envs, last, log_of, must, need, publish, run, write

OLD = os.environ.get("DRIFTCAST_5574B7B")
need(OLD and shutil.which("strace"), "DRIFTCAST_5574B7B is not set, or there is no strace")
CALLS = ["rename", "fsync", "sendto", "writev"]
envs["A"] = envs["B"] = Door("A").env


def keys():
    return " ".join(f"--key {key}" for key in glob.glob("A/keys/[rh]e*.key"))


def issuer(flags=""):
    must(f"issuer init A --stamp-bits 4 {flags}")
    publish("A", "deny 1")


def join_alone():
    issuer()
    return f"issuer join B --trust A/trust.json {keys()}"


def join_bucket():
    issuer("--state s3://fleet/i")
    return f"issuer join B --trust A/trust.json --state s3://fleet/i {keys()}"


def move():
    issuer()
    return "issuer move A --state s3://fleet/i"


def move_from_lost_bucket():
    issuer("--state s3://fleet/old")
    Door.objects.clear()
    return "issuer move A --state s3://fleet/i"


def follow():
    line = join_bucket()
    must(line)
    must("issuer move A --without-store --state s3://fleet/new")
    return line.replace("fleet/i", "fleet/new")


def upgrade():
    for line in ("issuer init A --stamp-bits 4", f"issuer publish A rev {write('deny 1')}"):
        subprocess.run([OLD, *line.split()], check=True, capture_output=True)
    return "issuer export A A.parcel"


def outcome(line):
    r, at = run(line), line.split()[2]
    if r.returncode:
        return last(r)
    status = json.loads(run(f"issuer status {at} --json").stdout)
    logged = sorted({it["sha256"] for it in log_of(at)})
    return status["doubt"], logged, run(f"issuer publish {at} rev {write('deny 17')} --urgent").returncode


def afresh(scene):
    for name in glob.glob("[AB]*"):
        subprocess.run(["rm", "-r", name], check=True)
    Door.objects.clear()
    return scene()


SCENES = {scene.__name__: scene for scene in (join_alone, join_bucket, move, move_from_lost_bucket, follow, upgrade)}
if not (scene := SCENES.get(sys.argv[-1])):
    # The scenes mostly wait, so each has a process of its own.
    plays = [subprocess.Popen([sys.executable, "-B", __file__, BIN, *sys.argv[2:], name]) for name in SCENES]
    codes = [play.wait() for play in plays]
    need(set(codes) <= {0, 1}, f"the scenes exited with {codes}")
    done(not any(codes), f"{sum(codes)} of {len(codes)} kinds of killed command could not be run again")
faults, kills = [], 0
expected = outcome(afresh(scene))
need(isinstance(expected, tuple), f"{scene.__name__}: {expected}")
for call in [] if CONTROL else CALLS:
    for nth in itertools.count(1):
        words = (line := afresh(scene)).split()
        killer = ["strace", "-fo/dev/null", f"-etrace={call}", f"-einject={call}:signal=KILL:when={nth}"]
        if subprocess.run([*killer, BIN, *words], env=env(words), capture_output=True, timeout=120).returncode == 0:
            break
        need(nth < 500, f"{scene.__name__} never ends under strace")
        kills += 1
        if (found := outcome(line)) != expected:
            faults.append(f"{scene.__name__}, killed at {call} {nth}: {found}")
            print(faults[-1], flush=True)
done(not faults, f"{len(faults)} of {kills} killed commands could not be run again")
