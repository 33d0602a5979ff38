"""Right: `issuer revoke`, with no flag, takes a truck back from a thief's release that the issuer never heard of.
With --control the command has --overrule.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

from rigs.offices import CONTROL, active, done, key, must, need, publish, run


def carry(office):
    must(f"issuer export {office} parcel")
    run("device import truck parcel")


must("issuer init issuer --stamp-bits 8")
publish("issuer", "rev", "deny 17", "--urgent")
must("device init truck --trust issuer/trust.json")
must(f"issuer join thief --trust issuer/trust.json --key {key('issuer', 'release')}")
publish("thief", "rev", "allow the thief", "--urgent")
carry("thief")
need(active("truck", "rev") == "allow the thief", "the truck refused the thief's release")
r = run("issuer revoke issuer" + " --overrule" * CONTROL)
carry("issuer")
done(r.returncode == 0 and active("truck", "rev") == "deny 17", f"revoke exits {r.returncode}; the truck has {active('truck', 'rev')!r}")
