"""Two machines share a bucket, and A's clock is a minute fast. A publishes a revocation, and B's routine job starts 5 s after that ended.

Nothing overlaps and the bucket answers promptly, so the job must publish. Instead it is refused as overtaken. `--control` has right clocks.
"""

import time

from rigs.bucket import CONTROL, done, init, join, last, publish, run, write

init(), join("B")
publish("B", "deny 1")
publish("A", "deny 1 17", "--urgent", clock=0 if CONTROL else 60), time.sleep(5)
r = run(f"issuer publish B rev {write('deny 1 17 18')}")
done(r.returncode == 0, f"the job gave {r.returncode}: {last(r)}")
