"""A truck is restored from before a revocation. As runbook 12 says, the operator exports a parcel AFTER the truck last received anything,
and adopts it. The parcel is from (1) an issuer machine that has lost the bucket, (2) a gateway that was cut off. Each carries an old heartbeat.
Right: the revoked bundle does not become active again. With --control both sources have heard of the revocation."""

import shutil
import subprocess
import time

from rigs.bucket import CONTROL, active, done, init, join, last, must, need, publish, rules, run
from rigs.conflicts import carry


def copy(source, target):
    for end in ("", ".floor"):
        shutil.rmtree(target + end, ignore_errors=True), subprocess.run(["cp", "-a", source + end, target + end], check=True)


a, b = init(), join("B")
must("device init truck --trust trust.json"), must("device init gateway --trust trust.json")
publish("A", rules(), "--urgent"), carry("B", "truck"), carry("B", "gateway"), copy("truck", "backup"), time.sleep(2)
publish("A", rules("deny driver 17"), "--urgent"), carry("A", "truck")
need(b"driver 17" in active("truck"), "17 did not come")
CONTROL and carry("B", "gateway")
b.cut(), time.sleep(2)
faults = []
for line in ("issuer export B parcel --without-store", "device export gateway parcel"):
    exported = run(line)
    copy("backup", "truck")
    adopted = run("device adopt truck --parcel parcel")
    # A refusal leaves the restored files for the next start to withdraw.
    is_refused = adopted.returncode and '"waiting"' in run("device status truck --json").stdout
    if active("truck") == rules() and not is_refused:
        checked = run("device status truck --max-age 1h").returncode
        faults.append(
            f"after `{line}` (exit {exported.returncode}, {last(exported)!r}) adopt exits {adopted.returncode}, --max-age {checked}, and 17 is let in"
        )
done(not faults, "; ".join(faults) or "the revoked bundle stayed out")
