"""A delegate revokes driver 17, and the issuer's daemon hears that. The issuer then revokes driver 18 from its own copy of the list, and follows
no advice that would lose 17. Right: it is refused, or the truck still denies 17, or some status fails. With --control its file has both."""

import json
import time

from rigs.bucket import CONTROL, active, device, done, last, link, must, need, publish, rules, run, start, until, write
from rigs.conflicts import delegate

must("issuer init A --stamp-bits 8"), delegate("D")
device("truck", 7000)
for port, name in enumerate("AD", 7001):
    start(f"issuer run {name} {link(port, 7000)}")
publish("A", rules(), "--urgent"), time.sleep(3)
first = publish("D", rules("deny driver 17"), "--urgent")["version"]
need(until(lambda: b"driver 17" in (active("truck") or b"") and str(first) in run("issuer status A").stdout, 60), "17 did not spread")
edit = rules(*["deny driver 17"] * CONTROL, "deny driver 18")
second = run(f"issuer publish A rev {write(edit)} --urgent")
second.returncode or need(until(lambda: active("truck") == edit, 60), "18 did not come")
time.sleep(5)
alarms = [run(line).returncode for line in ("issuer status A", "issuer status D")] + [json.loads(run("device status truck --json").stdout)["faults"]]
has = b"driver 17" in active("truck")
done(has or any(alarms), f"publish exits with {second.returncode} ({last(second)}); the truck denies 17: {has}; alarms of issuer, delegate, truck: {alarms}")
