"""Right: an urgent publication fails only if an urgent one has changed the class since its command began.
B loses the bucket and revokes, and A's daemon overhears that. 20 s later a runner publishes with --urgent, as docs/runbooks.md asks. Nothing
overlaps it and nothing is killed, so it must be published. With --control `issuer status` runs on A in between."""

import time

from rigs.bucket import CONTROL, active, device, done, init, join, last, link, need, publish, rules, run, start, until, write

init()
b = join("B")
join("runner", ["release"])
publish("A", rules())
start(f"issuer run A {link(7001, 7000)}")
start(f"issuer run B {link(7002, 7000)}")
device("gateway", 7000, 7001, 7002)
need(until(lambda: active("gateway") == rules(), 20), "no delivery")
time.sleep(12)  # past the daemons' first heartbeats
b.cut()
publish("B", rules("DENY 17"), "--urgent --without-store")
time.sleep(20)
if CONTROL:
    run("issuer status A")
job = run(f"issuer publish runner rev {write(rules('DENY 17', 'DENY 18'))} --urgent")
done(job.returncode == 0, f"the revocation exits {job.returncode}: {last(job)}")
