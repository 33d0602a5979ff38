"""Right: an urgent --without-store release has won over any routine release made meanwhile, and status fails with a conflict.
B loses the bucket and revokes. A runner that keeps nothing joins with B's current trust.json, and publishes a routine bundle while its
`issuer log` lacks the revocation. That must not undo the revocation in silence. With --control its trust.json is from before the outage."""

import shutil
import time

from rigs.bucket import CONTROL, active, device, done, init, join, link, log_of, need, publish, rules, run, start, until, write

init()
b = join("B")
publish("A", rules())
start(f"issuer run B {link(7002, 7000)}")
device("gateway", 7000, 7002)
need(until(lambda: active("gateway") == rules(), 20), "no delivery")
b.cut()
urgent = publish("B", rules("DENY 17"), "--urgent --without-store")["version"]
need(until(lambda: active("gateway") == rules("DENY 17"), 20), "the revocation did not go out")
time.sleep(3)
if not CONTROL:
    shutil.copy("B/trust.json", ".")
join("runner", ["release"])
need(all(line["version"] != urgent for line in log_of("runner")), "the revocation is in the bucket's log already")
job = run(f"issuer publish runner rev {write(rules('routine 1'))}")
b.heal()
run("issuer status B")
time.sleep(10)
codes, stands = [run(f"issuer status {name}").returncode for name in "AB"], b"DENY 17" in active("gateway")
done(stands or any(codes), f"the job exits {job.returncode}, the gateway {'has' if stands else 'has LOST'} the revocation, and status exits {codes}")
