"""Right: an upgrade raises no false alarm. A publisher joined the bucket with c62db97 in a directory whose parent it cannot
write, as a container's volume is, so it never had a floor and all its commands worked. After the upgrade the bucket has lost nothing, so
`issuer resume` at least must end any doubt for good. With --control the parent is writable."""

import glob
import json
import os
import shutil
import subprocess

from rigs import bucket
from rigs.bucket import CONTROL, Door, done, env, init, last, must, need, publish, rules, run

new, bucket.BIN = bucket.BIN, os.environ.get("DRIFTCAST_C62DB97")
need(bucket.BIN, "DRIFTCAST_C62DB97 is not set")
NOBODY = 65534
init()
publish("A", rules())
Door("volume/runner")
os.chmod(".", 0o755)
os.makedirs("volume/runner")
shutil.copy(glob.glob("A/keys/release-*")[0], "release.key")
open("map", "w").write("a map")
for path in ["volume/runner", "release.key"] + ["volume"] * CONTROL:
    os.chown(path, NOBODY, NOBODY)


def runner(line):
    words = line.split()
    # The program itself may be in a folder that only root can enter.
    r = subprocess.run([shutil.copy(bucket.BIN, "./program"), *words], env=env(words), user=NOBODY, group=NOBODY, capture_output=True, text=True)
    need(r.returncode == 0, f"{line}: {last(r)}")


doubt = lambda: json.loads(run("issuer status A --json").stdout)["doubt"]
runner("issuer join volume/runner --state s3://fleet/i --trust trust.json --key release.key")
runner("issuer publish volume/runner maps map")
need(doubt() == "none", "doubt before the upgrade")
bucket.BIN, doubts = new, []
for _ in range(3):
    runner("issuer publish volume/runner maps map")
    doubts.append(doubt())
    must("issuer resume A")
done(doubts[1:] == ["none"] * 2, f"after each job, with `issuer resume` in between, the doubt on A is {doubts}")
