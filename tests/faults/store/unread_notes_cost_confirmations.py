"""A heartbeat has confirmed a truck's bundle. For the first seconds of its next start, which is out of anyone's reach, its notes cannot be
read. The errors last until the daemon has given up waiting for them.
Right: a read error is not damage, so the confirmation is soon back. The control has no error.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.disks import DIR, device, device_that_cannot_read, done, fleet, issuer, must, need, publish, shown, stop, until, up


def is_confirmed():
    rev = shown("t", "rev")
    return None not in (rev.get("age_s"), rev.get("confirmed_age_s")) and rev["age_s"] - rev["confirmed_age_s"] > 3


fleet()
publish("rev", "DENY 17")
must("device init t --trust trust.json")
time.sleep(5)
daemons = [issuer(), device("t")]
need(until(is_confirmed, 90), "no heartbeat came")
for daemon in daemons:
    stop(daemon)
with device_that_cannot_read("t", f"{DIR}/t/cache/node.notes"):
    time.sleep(15)
    up("t")
ok = until(is_confirmed, 40)
rev = shown("t", "rev")
done(ok, f"up to 40 s after the errors ended, the age is {rev['age_s']} s and the confirmed age {rev['confirmed_age_s']} s")
