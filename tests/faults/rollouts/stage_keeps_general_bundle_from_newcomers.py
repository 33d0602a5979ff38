"""While a stage stands, new trucks get the general bundle and pass --max-age, even if their only neighbour runs the staged one.

So does a truck of 0.2.0, and a member behind that one gets the staged bundle. After `promote` all run that.
"""

import random

from rigs.rollouts import CONTROL, come_to, done, earlier, fleet, must, need, publish, run, runs, truck, until

old, rng = earlier("DRIFTCAST_8E85C00"), random.Random(1)
general, staged = (name.ljust(80) + rng.randbytes(100_000).hex() for name in ("general", "staged"))
fleet(), publish("iss", "policy", general), truck("pilot", "--group pilots", port=7500)
publish("iss", "policy", staged, "--stage 0%" if CONTROL else "--stage group:pilots")
need(come_to("general" if CONTROL else "staged", "pilot"), "the stage did not arrive")
truck("new", peer=7500), truck("old", program=old, port=7501, peer=7500), truck("member", "--group pilots", peer=7501)
names = ["new", "old", "member"]


def is_fresh(name):
    return not run(f"device status {name} --floor {name}.floor --max-age 10m", old if name == "old" else None).returncode


has_arrived = come_to("general", "new", "old", secs=300) and come_to("general" if CONTROL else "staged", "member", secs=300)
if not (has_arrived and until(lambda: all(map(is_fresh, names)), 300)):
    done(False, f"they run {runs(*names)}, and pass --max-age: {list(map(is_fresh, names))}")
must("issuer promote iss policy")
done(come_to("staged", "pilot", *names, secs=300), f"after the promotion they run {runs('pilot', *names)}")
