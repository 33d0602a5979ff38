"""Right: an upgrade of the issuer changes no device's policy, and a conflict that the operator has settled stays settled.
Under c62db97, A publishes, the bucket is restored, and two runners publish in turn, the second with a clock five minutes slow.
A's release wins, is in force, and the operator settles it. The new program then takes the loser for the winner, and signs it again above.
With --control the second runner's clock is right, and the operator settles that conflict.
Usage: upgrade_overturns_settled_conflict.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import os

from rigs import bucket
from rigs.bucket import CONTROL, Door, active, done, init, join, last, must, need, publish, rules, run

NEW, bucket.BIN = bucket.BIN, os.environ.get("DRIFTCAST_C62DB97")
need(bucket.BIN, "DRIFTCAST_C62DB97 is not set")


def carry():
    must("issuer export A parcel")
    run("device import truck parcel")
    return active("truck").splitlines()[-1].decode()


init(), join("job1", roles=("release",)), join("job2", roles=("release",))
publish("A", rules())
must("device init truck --trust trust.json")
backup = dict(Door.objects)
publish("A", rules("from A"))
Door.objects.clear()
Door.objects.update(backup)
publish("job1", rules("job 1"))
publish("job2", rules("job 2"), clock=0 if CONTROL else -300)
conflict = json.loads(run("issuer status A --json").stdout)["classes"][0]["conflict"]
need(conflict and conflict["is_in_force"], f"no conflict in force: {conflict}")
must(f"issuer settle A rev {conflict['winner']['version']}")
must("issuer resume A")
must("issuer status A")
before = carry()
bucket.BIN = NEW
status = run("issuer status A")
after = carry()
done(after == before and status.returncode == 0, f"the truck had '{before}' as settled, and has '{after}' after the upgrade; status exits {status.returncode} {last(status)}")
