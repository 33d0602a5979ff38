"""A delegate that has not heard of the issuer's revocation goes back to an old bundle with `--urgent`: it rolls back, then stages a
bundle, halts that, and halts it again. The rollout began after the revocation.

A truck with the revocation must keep it throughout, and a pilot without it must follow the delegate. `--control` leaves out `--urgent`.
"""

from rigs.bucket import CONTROL, active, done, must, publish
from rigs.conflicts import carry, delegate
from rigs.rollbacks import go_back

must("issuer init A --stamp-bits 8"), delegate("D")
must("device init pilot --trust trust.json --group pilots"), must("device init truck --trust trust.json")
good = publish("D", "good", "--urgent")["version"]
publish("D", "bad"), carry("D", "pilot")
publish("A", "bad, deny 17", "--urgent"), carry("A", "truck")


def step(target=""):
    go_back(f"issuer rollback D rev {target}" + " --urgent" * (not CONTROL))
    carry("D", "pilot"), carry("D", "truck")
    return active("pilot"), active("truck")


seen = [step(good)]
publish("D", "staged", "--stage group:pilots"), carry("D", "pilot")
seen += [step(), step()]
done(set(seen) == {(b"good", b"bad, deny 17")}, f"after the rollback and each halt, the pilot and the truck run {seen}")
