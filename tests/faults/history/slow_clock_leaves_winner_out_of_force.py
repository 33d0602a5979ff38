"""Right: if devices would refuse a conflict's winner, the issuer signs it again above the loser, so that all agree with `issuer status`.
A publishes, the bucket is restored, and two runners publish in turn, the second with a clock five minutes slow.
A's release wins by its date, but is not signed again, so a truck that has a runner's release keeps it.
With --control the second runner's clock is right.
Usage: slow_clock_leaves_winner_out_of_force.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import hashlib
import json

from rigs.bucket import CONTROL, Door, active, done, init, join, must, need, publish, rules, run

init(), join("job1", roles=("release",)), join("job2", roles=("release",))
publish("A", rules())
backup = dict(Door.objects)
publish("A", rules("from A"))
Door.objects.clear()
Door.objects.update(backup)
publish("job1", rules("job 1"))
publish("job2", rules("job 2"), clock=0 if CONTROL else -300)
must("device init truck --trust trust.json")
must("issuer export job2 parcel")
must("device import truck parcel")
conflict = json.loads(run("issuer status A --json").stdout)["classes"][0]["conflict"]
need(conflict, "no conflict")
must("issuer export A parcel")
run("device import truck parcel")
has_winner = hashlib.sha256(active("truck")).hexdigest().startswith(conflict["winner"]["sha256_start"])
settle = run(f"issuer settle A rev {conflict['winner']['version']}")
done(has_winner, f"the truck {'has' if has_winner else 'lacks'} the winner; in force: {conflict['is_in_force']}; settle exits {settle.returncode}")
