"""After a long outage, a revocation is dropped in silence if the machine's link comes back before its bucket.

B is cut off from everything, and publishes a revocation without the bucket. A publishes another, and then routinely 66
times. B's daemon hears A's newest release from the gateway, and then reaches the bucket again. The fleet lacks B's
revocation, so `issuer status` must report a conflict. With `--control` the bucket comes back first.
"""

from rigs.bucket import CONTROL, active, device, done, init, join, link, must, need, publish, run, start, until
from rigs.conflicts import report, status

init()
door = join("B")
publish("A", "deny 1\n")
must("issuer status B")
door.cut()
publish("B", "deny 1 17\n", "--urgent --without-store")
publish("A", "deny 1 2\n", "--urgent")
for job in range(66):
    newest = publish("A", f"deny 1 2\n# job {job}\n")["version"]
start(f"issuer run A {link(7001, 7003)}")
device("G", 7003, 7001, 7002)
need(until(lambda: active("G"), 30), "the gateway got nothing")
if CONTROL:
    door.heal()
    run("issuer status B")
start(f"issuer run B {link(7002, 7003)}")
need(until(lambda: report("B", "--without-store").get("version") == newest, 90), "B did not hear the gateway")
door.heal()
run("issuer status B")
passes = lambda: status("A")[0] and status("B")[0]
is_silent = until(passes, 15) and not until(lambda: not passes() or b" 17" in active("G"), 20)
done(not is_silent, f"the gateway has {active('G')}, and `issuer status` {'passes on both machines' if is_silent else 'fails'}")
