"""A runner revokes over a slow path to the bucket. Each time that its write of the catalog is on its way, A is given a revocation of another
class to publish. The write takes until that has ended, but from 1 to 5 s.
Right: the runner's revocation is published while A goes on, and so are A's. With --control A is given only three."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

from rigs.bucket import CONTROL, done, init, join, last, need, publish, run, write

MOST, jobs, pool = 3 if CONTROL else 60, [], ThreadPoolExecutor(1)


def overtake(method, key):
    if method == "PUT" and key.endswith("/catalog") and len(jobs) < MOST:
        jobs.append(job := pool.submit(run, f"issuer publish A badges {write(f'deny {len(jobs)}')} --urgent"))
        time.sleep(1), wait([job], timeout=4)


init(), publish("A", "allow 17")
join("runner", ["release"]).rule = overtake
revoke = run(f"issuer publish runner rev {write('deny 17')} --urgent", timeout=450)
pool.shutdown(cancel_futures=True)
ended = [job.result() for job in jobs if not job.cancelled()]
need(len(ended) >= 2, "A did not publish")
failures = [last(it) for it in [revoke, *ended] if it.returncode]
done(not failures and len(jobs) < 60, f"the revocation ended after {len(jobs)} races; failures: {failures}")
