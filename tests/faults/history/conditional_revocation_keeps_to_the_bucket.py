"""B revokes with --if-version beside its daemon, and for 25 s loses every race for the catalog to revocations by 0.2.0.
Right: it is acknowledged only once the bucket has it, since nothing else can tell that no other machine has named the same version.
With --control it loses no race."""

import threading
import time

from rigs.bucket import CONTROL, done, init, join, last, link, log_of, need, publish, run, start, until, write
from rigs.trail import earlier

one_at_a_time = threading.Lock()


def overtake(method, key):
    if method == "PUT" and key.endswith("/catalog"):
        with one_at_a_time:
            time.time() < calm and earlier("8e85c00", f"issuer publish A badges {write(f'deny {time.time()}')} --urgent")


init()
version, door = publish("A", "allow 17")["version"], join("B")
start(f"issuer run B {link(7002)}")
need(until(lambda: "is ready" in open("B.run.log").read(), 20), "no daemon")
calm, door.rule = time.time() + 25 * (not CONTROL), overtake
revoke = run(f"issuer publish B rev {write('deny 17')} --urgent --if-version {version}")
is_stored = sum(line["class"] == "rev" for line in log_of("A")) == 2
done(revoke.returncode == 0 and is_stored and "without it" not in revoke.stderr, f"it exits with {revoke.returncode}: {last(revoke)}")
