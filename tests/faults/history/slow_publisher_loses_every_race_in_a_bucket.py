"""B revokes over a slow path to the bucket. Each time that its write of the catalog is on its way, A revokes in another class with 0.2.0,
which gives way to nobody. Right: the revocation is published, and reaches B's truck, while A goes on. With --control A does so only three times."""

import threading

from rigs.bucket import CONTROL, active, device, done, init, join, last, link, need, publish, run, start, until, write
from rigs.trail import earlier

MOST, races, one_at_a_time = 3 if CONTROL else 10_000, [], threading.Lock()


def overtake(method, key):
    if method == "PUT" and key.endswith("/catalog"):
        with one_at_a_time:
            if len(races) < MOST:
                races.append(earlier("8e85c00", f"issuer publish A badges {write(f'deny {len(races)}')} --urgent").returncode)


init(), publish("A", "allow 17")
door = join("B")
start(f"issuer run B {link(7002, 7000)}"), device("truck", 7000, 7002)
need(until(lambda: active("truck"), 20), "no delivery")
door.rule = overtake
revoke = run(f"issuer publish B rev {write('deny 17')} --urgent", timeout=900)
need(races.count(0) >= 3, "A did not publish")
has_it = until(lambda: active("truck") == b"deny 17", 10)
MOST = 0
one_at_a_time.acquire()
done(revoke.returncode == 0 and has_it, f"after {len(races)} races, the revocation exits with {revoke.returncode}: {last(revoke)}")
