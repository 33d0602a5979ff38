"""A standby of 3f2bd40 shares a bucket with an upgraded issuer, which has made the last 130 releases and then stages a bundle of maps.
Right: the stage is refused, or the standby can still revoke in another class. With --control the upgraded issuer has made only one."""

from rigs.bucket import Door, init
from rigs.offices import CONTROL, done, earlier, key, last, must, publish, run

OLD, a, b = earlier("DRIFTCAST_3F2BD40"), init().env, Door("B").env
must(f"issuer join B --state s3://fleet/i --trust trust.json --key {key('A', 'release')} --key {key('A', 'heartbeat')}", OLD, **b)
publish("B", "rev", "allow 17", "--urgent", OLD, **b)
for number in range(1 if CONTROL else 130):
    publish("A", "maps", f"road {number}", **a)
stage = publish("A", "maps", "a new road", "--stage 5%", how=run, **a)
revoke = publish("B", "rev", "deny 17", "--urgent", OLD, run, **b)
done(revoke.returncode == 0, f"staging exits with {stage.returncode}, and the revocation with {revoke.returncode}: {last(revoke)}")
