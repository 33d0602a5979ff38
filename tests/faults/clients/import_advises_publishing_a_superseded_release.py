"""The issuer's clock is a day fast for one routine release, and right for the next two. A truck that has the last imports a parcel of the first.
Right: the parcel is only old, so the import exits with 0, and nobody is told to publish it again. In the control the clock is never fast.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.bucket import CONTROL, active, done, last, must, need, publish, rules, run

must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
must("device init truck --trust trust.json")
publish("A", rules("allow 17"), clock=0 if CONTROL else 86400)
must("issuer export A old")
publish("A", rules("deny 17"))
publish("A", rules("deny 17", "deny 18"))
must("issuer export A new")
must("device import truck new")
result = run("device import truck old")
need(active("truck") == rules("deny 17", "deny 18"), "the truck lacks the last release")
done(result.returncode == 0, f"the import exits {result.returncode}: {last(result)}")
