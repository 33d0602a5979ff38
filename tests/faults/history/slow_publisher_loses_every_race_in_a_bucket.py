"""B revokes over a slow path to the bucket. Each time that its write of the catalog is on its way, A publishes a routine release of maps
with c853730, which gives way to nobody. Right: the revocation is published while A goes on. With --control A does so only three times."""

from rigs.bucket import CONTROL, done, init, join, last, need, publish, run, write
from rigs.trail import earlier

MOST, races = 3 if CONTROL else 10_000, []


def overtake(method, key):
    if method == "PUT" and key.endswith("/catalog") and len(races) < MOST:
        races.append(earlier("c853730", f"issuer publish A maps {write(f'road {len(races)}')}").returncode)


init(), publish("A", "allow 17")
join("B").rule = overtake
revoke = run(f"issuer publish B rev {write('deny 17')} --urgent", timeout=900)
need(races.count(0) >= 3, "A did not publish")
done(revoke.returncode == 0, f"after {len(races)} races, the revocation exits with {revoke.returncode}: {last(revoke)}")
