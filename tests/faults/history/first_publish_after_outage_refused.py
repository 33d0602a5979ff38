"""Right: a publication fails as superseded only if one that began later has committed.
Here nothing runs at the same time: a --without-store release, the bucket comes back, and an urgent one follows 2 s later."""

import time

from rigs.bucket import done, init, join, last, publish, run, write

a, _ = init(), join("B")
publish("A", "allow 17, v1"), a.cut()
publish("A", "DENY 17", "--urgent --without-store"), a.heal(), time.sleep(2)
r = run(f"issuer publish A rev {write('DENY 17, 18')} --urgent")
done(r.returncode == 0, f"exit {r.returncode}: {last(r)}")
