"""A's clock is a minute fast. It publishes a revocation, and 5 s later a runner that had joined before starts its first job.

Nothing overlaps, so the job must publish. Instead it is refused once as overtaken. `--control` has right clocks.
"""

import time

from rigs.bucket import CONTROL, done, init, join, last, publish, run, write

init(), join("CI", ["release"])
publish("A", "deny 17", "--urgent", clock=0 if CONTROL else 60), time.sleep(5)
job = run(f"issuer publish CI rev {write('deny 17 18')}")
done(job.returncode == 0, f"the first job gave {job.returncode}: {last(job)}")
