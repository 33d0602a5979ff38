"""Right: no routine job undoes a revocation in silence. A class is delegated; the issuer, which may still publish it, revokes. The new
delegate's first two routine jobs run and a parcel carries the result to the gateway. The gateway must keep the revocation, or `issuer status`
must fail somewhere. Nothing is lost or restored. --control runs one job."""

import shutil

from rigs.offices import CONTROL, active, done, link, must, need, publish, run, start, until

must("issuer init issuer --stamp-bits 8")
public = must("issuer keygen delegate.key").stdout.split()[-1]
must(f"issuer rotate issuer --delegate {public}=badges")
shutil.copy("issuer/trust.json", "trust.json")
must("issuer join delegate --trust trust.json --key delegate.key")
must("device init gateway --trust trust.json")
start("device run gateway --trust trust.json " + link(7002))
start("issuer run issuer " + link(7001, 7002))
publish("issuer", "badges", "deny 17 18", "--urgent")
need(until(lambda: active("gateway", "badges") == "deny 17 18", 30), "the revocation did not arrive")
jobs = [publish("delegate", "badges", text, how=run) for text in ["deny 17", "deny 17 99"][: 1 if CONTROL else 2]]
must("issuer export delegate parcel")
run("device import gateway parcel")


def alarms():
    return [at for at in ("delegate", "issuer") if run(f"issuer status {at}").returncode]


until(alarms, 70)
has, failing = active("gateway", "badges"), alarms()
done(failing or has == "deny 17 18", f"the jobs exit {[it.returncode for it in jobs]}; the gateway had 'deny 17 18' and has {has!r}; status fails at {failing}")
