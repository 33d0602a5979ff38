"""Right: a delegate whose revocation is replaced by a signer that never heard of it is shown a conflict.
The delegate revokes, and carries that to a truck. The issuer, still at c62db97, publishes an urgent release that stays in its office.
It is upgraded and publishes another, which replaces the revocation on the truck. With --control it is upgraded before both.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil

from rigs.offices import CONTROL, active, done, earlier, link, must, need, publish, run, start, until, version

old = earlier("DRIFTCAST_C62DB97")
must("issuer init A --stamp-bits 8", old)
key = must("issuer keygen d.key").stdout.strip()
publish("A", "rev", "first", program=old)
must(f"issuer rotate A --delegate {key}=rev", old)
shutil.copy("A/trust.json", ".")
must("issuer join D --trust trust.json --key d.key")
publish("D", "rev", "second", "--urgent")
publish("D", "rev", "revocation", "--urgent")
must("device init truck --trust trust.json"), must("issuer export D parcel"), must("device import truck parcel")
need(active("truck", "rev") == "revocation", "the truck lacks the revocation")
publish("A", "rev", "before the upgrade", "--urgent", program=None if CONTROL else old)
last = version(publish("A", "rev", "other urgent", "--urgent"))
must("issuer export A parcel"), must("device import truck parcel")
start(f"device run truck --trust trust.json {link(7001)}")
start(f"issuer run D {link(7002, 7001)}")
need(until(lambda: str(last) in run("issuer status D").stdout, 30), "D hears nothing")
is_told = until(lambda: "conflict" in run("issuer status D").stderr, 15)
done(is_told, f"the truck has '{active('truck', 'rev')}'; status exits {run('issuer status D').returncode} on D and {run('issuer status A').returncode} on A")
