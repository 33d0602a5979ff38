"""Right: a routine publication is refused while a neighbour of the issuer's daemon offers an urgent release that the log lacks.
The issuer hands `maps` to a delegate, who carries a revocation to the gateway. The issuer takes the class back, and its daemon is
restarted. Then the link to the gateway comes up, and stays up. `issuer status` says "Publish it again", and that routine publication
undoes the revocation. Every command exits with 0, and no alarm ever comes.
With --control the daemon is not restarted. WAIT_S is how long the link is up before the publication.
Usage: own_lapsed_release_hides_revocation.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import shutil
import time

from rigs.bucket import CONTROL, active, device, done, last, link, must, need, publish, rules, run, start, stop, until, write

must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
publish("A", rules(), cls="other"), publish("A", rules("the issuer's"), cls="maps")
daemon = start(f"issuer run A {link(7000, 7001)}")
key = must("issuer keygen maps.key").stdout.strip()
must(f"issuer rotate A --delegate {key}=maps")
must("issuer join D --trust A/trust.json --key maps.key")
publish("D", rules("the delegate's"), "--urgent", cls="maps")
publish("D", rules("revocation"), "--urgent", cls="maps")
must("device init gateway --trust trust.json"), must("issuer export D parcel"), must("device import gateway parcel")
time.sleep(2)
must(f"issuer rotate A --remove {key}")
time.sleep(2)
if not CONTROL:
    stop(daemon)
    start(f"issuer run A {link(7000, 7001)}")
time.sleep(2)
device("gateway", 7001, 7000)
need(until(lambda: active("gateway", "other"), 30), "the gateway has no contact")
time.sleep(int(os.environ.get("WAIT_S", 70)))
need(active("gateway", "maps") == rules("revocation"), "the gateway lacks the revocation")
job = run(f"issuer publish A maps {write(rules('routine'))}")
is_undone = until(lambda: active("gateway", "maps") != rules("revocation"), 10)
time.sleep(12)
status = run("issuer status A")
done(not is_undone, f"the routine job exits {job.returncode}; the revocation is {'undone' if is_undone else 'kept'}; status exits {status.returncode} {last(status)}")
