"""Right: a routine publication is refused while the class has an urgent release that was only heard from the fleet.
A third machine of the bucket has lost its floor, and has run one command. The bucket has lost nothing. Later B loses the bucket and
revokes, and A overhears that. A runner's routine job, whose `issuer log` lacks the revocation, must not undo it in silence.
With --control the third machine keeps its floor."""

import shutil
import time

from rigs.bucket import CONTROL, active, device, done, init, join, link, log_of, need, publish, rules, run, start, until, write

init()
b = join("B")
join("runner", ["release"])
join("laptop", ["release"])
publish("A", rules())
start(f"issuer run A {link(7001, 7000)}")
start(f"issuer run B {link(7002, 7000)}")
device("gateway", 7000, 7001, 7002)
need(until(lambda: active("gateway") == rules(), 20), "no delivery")
if not CONTROL:
    shutil.rmtree("laptop.floor")
publish("laptop", "a map", cls="maps")
time.sleep(2)
b.cut()
urgent = publish("B", rules("DENY 17"), "--urgent --without-store")["version"]
need(until(lambda: active("gateway") == rules("DENY 17"), 30), "the revocation did not go out")
time.sleep(5)
need(all(line["version"] != urgent for line in log_of("runner")), "the revocation is in the bucket's log already")
job = run(f"issuer publish runner rev {write(rules('routine 1'))}")
time.sleep(2)
b.heal()
run("issuer status B")
need(until(lambda: any(line["version"] == urgent for line in log_of("A")), 30), "the revocation never reached the bucket")
time.sleep(10)
codes, stands = [run(f"issuer status {name}").returncode for name in "AB"], b"DENY 17" in active("gateway")
done(
    stands or any(codes),
    f"the job exits {job.returncode} {job.stderr.strip()[-70:]!r}, the gateway {'has' if stands else 'has LOST'} the revocation, and status exits {codes}",
)
