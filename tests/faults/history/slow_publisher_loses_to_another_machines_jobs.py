"""B revokes over a slow path to the bucket. Each time that its write of the catalog is on its way, A is given a routine release of maps
to publish. The write takes until that has ended, but from 1 to 8 s.
Right: the revocation is published within 60 races, and A's jobs succeed. With --control A is given only three."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from rigs.bucket import CONTROL, done, init, join, last, need, publish, run, write

MOST, jobs, pool = 3 if CONTROL else 60, [], ThreadPoolExecutor(1)


def overtake(method, key):
    if method == "PUT" and key.endswith("/catalog") and len(jobs) < MOST:
        jobs.append(job := pool.submit(run, f"issuer publish A maps {write(f'road {len(jobs)}')}"))
        time.sleep(1), wait([job], timeout=7)


init(), publish("A", "allow 17")
join("B").rule = overtake
revoke = run(f"issuer publish B rev {write('deny 17')} --urgent", timeout=450)
pool.shutdown(cancel_futures=True)
ended = [job.result() for job in jobs if not job.cancelled()]
need(len(ended) >= 2, "A did not publish")
failures = [last(it) for it in [revoke, *ended] if it.returncode]
done(not failures and len(jobs) < 60, f"the revocation ended after {len(jobs)} races; failures: {failures}")
