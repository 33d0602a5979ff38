"""Right: no mishap at an issuer undoes a revocation in silence. A delegate revokes, loses its disk, and joins again with its key and
the trust.json that it was first given. Two routine jobs publish the old list and a parcel carries the result to the gateway. The gateway must
keep the revocation, or a job must be refused, or `issuer status` must fail at the delegate or the issuer. --control runs one job."""

import shutil

from rigs.offices import CONTROL, active, done, link, must, need, publish, remove, run, start, stop, until

must("issuer init issuer --stamp-bits 8")
publish("issuer", "other", "x")
public = must("issuer keygen delegate.key").stdout.split()[-1]
must(f"issuer rotate issuer --delegate {public}=badges")
shutil.copy("issuer/trust.json", "trust.json")
must("device init gateway --trust trust.json")
start("device run gateway --trust trust.json " + link(7002))
start("issuer run issuer " + link(7001, 7002))
must("issuer join delegate --trust trust.json --key delegate.key")
daemon = start("issuer run delegate " + link(7003, 7002))
publish("delegate", "badges", "deny 17", "--urgent")
publish("delegate", "badges", "deny 17 18", "--urgent")
need(until(lambda: active("gateway", "badges") == "deny 17 18", 30), "the revocation did not arrive")
need(until(lambda: "badges" in run("issuer status issuer").stdout, 30), "the issuer did not hear of it")
stop(daemon)
remove("delegate", "delegate.floor")
must("issuer join delegate --trust trust.json --key delegate.key")
jobs = [publish("delegate", "badges", text, how=run) for text in ["deny 17", "deny 17 99"][: 1 if CONTROL else 2]]
must("issuer export delegate parcel")
run("device import gateway parcel")


def alarms():
    return [at for at in ("delegate", "issuer") if run(f"issuer status {at}").returncode]


until(alarms, 70)
has, failing = active("gateway", "badges"), alarms()
done(failing or has == "deny 17 18", f"the jobs exit {[it.returncode for it in jobs]}; the gateway had 'deny 17 18' and has {has!r}; status fails at {failing}")
