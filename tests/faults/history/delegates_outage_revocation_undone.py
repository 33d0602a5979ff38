"""Right: an urgent --without-store release has won over any routine release made meanwhile, or the routine job is refused.
A delegate's machine D and its CI runner have joined the issuer's bucket with the delegate's key. D loses the bucket and revokes. The
issuer's daemon overhears that at the gateway. The runner's routine job, whose `issuer log` lacks the revocation, must not undo it in
silence. With --control D and the runner hold the issuer's own release key."""

import glob
import shutil
import time

from rigs.bucket import CONTROL, Door, active, device, done, init, link, log_of, must, need, publish, rules, run, start, until, write

init()
public = must("issuer keygen delegate.key").stdout.strip()
must(f"issuer rotate A --key {glob.glob('A/**/root*.key', recursive=True)[0]} --delegate {public}=rev")
shutil.copy("A/trust.json", ".")
keys = " ".join(f"--key {key}" for key in (glob.glob("A/keys/release-*.key") if CONTROL else ["delegate.key"]))
doors = {name: Door(name) for name in ("D", "runner")}
for name in doors:
    must(f"issuer join {name} --state s3://fleet/i --trust trust.json {keys}")
publish("runner", rules(), "" if CONTROL else "--urgent")
start(f"issuer run A {link(7001, 7000)}")
start(f"issuer run D {link(7002, 7000)}")
device("gateway", 7000, 7001, 7002)
need(until(lambda: active("gateway") == rules(), 20), "no delivery")
time.sleep(2)
doors["D"].cut()
urgent = publish("D", rules("DENY 17"), "--urgent --without-store")["version"]
need(until(lambda: active("gateway") == rules("DENY 17"), 30), "the revocation did not go out")
time.sleep(5)
need(all(line["version"] != urgent for line in log_of("runner")), "the revocation is in the bucket's log already")
job = run(f"issuer publish runner rev {write(rules('routine 1'))}")
time.sleep(2)
doors["D"].heal()
run("issuer status D")
need(until(lambda: any(line["version"] == urgent for line in log_of("A")), 30), "the revocation never reached the bucket")
time.sleep(10)
codes, stands = [run(f"issuer status {name}").returncode for name in "AD"], b"DENY 17" in active("gateway")
done(
    stands or any(codes),
    f"the job exits {job.returncode} {job.stderr.strip()[-70:]!r}, the gateway {'has' if stands else 'has LOST'} the revocation, and status exits {codes}",
)
