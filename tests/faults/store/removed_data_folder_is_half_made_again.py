"""The data folder of a running truck, whose floor is on other storage, is removed. The daemon makes it again and activates its bundle.
Right: within 30 s `device status` reports that bundle and a running daemon, and `device import` works.
In the control only its cache is removed.  Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import shutil
import time

from rigs.disks import CONTROL, active, device, done, fleet, issuer, must, need, publish, run, shown, status, until

fleet()
publish("rev", "allow 17")
issuer()
must("device init t --trust trust.json --floor card")
device("t")
need(until(lambda: active("t", "rev"), 30), "no delivery")
time.sleep(3)
shutil.rmtree("t/cache" if CONTROL else "t")
time.sleep(6)
publish("rev", "DENY 17", "--urgent")
until(lambda: active("t", "rev") == b"DENY 17", 60)
ok = until(lambda: status("t")["daemon"] == "running" and shown("t", "rev").get("state") == "current", 30)
must("issuer export iss parcel")
r = run("device import t parcel --floor card")
done(
    ok and r.returncode == 0,
    f"active/rev is {active('t', 'rev')}; status: daemon {status('t')['daemon']}, rev {shown('t', 'rev').get('state')}; import: {r.returncode} {r.stderr.strip()}",
)
