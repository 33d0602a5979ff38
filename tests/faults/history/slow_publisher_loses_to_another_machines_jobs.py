"""B revokes over a slow path to the bucket. Each time that its write of the catalog is on its way, A begins a routine release of maps,
and the write takes until that has ended, but from 1 to 10 s.
Right: the revocation is published within 60 races, and each of A's jobs succeeds. With --control A begins only three."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from rigs.bucket import CONTROL, done, init, join, last, need, publish, run, write

MOST, jobs, pool = 3 if CONTROL else 60, [], ThreadPoolExecutor(1)


def overtake(method, key):
    if method == "PUT" and key.endswith("/catalog") and len(jobs) < MOST:
        if not jobs or jobs[-1].done():
            jobs.append(pool.submit(run, f"issuer publish A maps {write(f'road {len(jobs)}')}"))
        time.sleep(1), wait(jobs, timeout=9)


init(), publish("A", "allow 17")
join("B").rule = overtake
revoke = run(f"issuer publish B rev {write('deny 17')} --urgent", timeout=500)
need(jobs, "A did not publish")
failures = [last(it) for it in [revoke, *(job.result() for job in jobs)] if it.returncode]
done(not failures and len(jobs) < 60, f"the revocation ended after {len(jobs)} of A's jobs; failures: {failures}")
