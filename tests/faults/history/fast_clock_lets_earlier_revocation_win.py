"""Right: the later urgent decision wins, and is signed again above the loser (I7).
The delegate publishes once with a clock 200 s fast, so its versions run ahead. With right clocks it then publishes urgently, the issuer
publishes a later revocation, and the delegate's routine job runs. Their daemons then meet. The delegate's side wins, and the truck lacks the later revocation.
With --control no clock is wrong.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import json
import shutil
import time

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, rules, run, start

must("issuer init A --stamp-bits 8")
shutil.copy("A/trust.json", ".")
key = must("issuer keygen d.key").stdout.strip()
must(f"issuer rotate A --delegate {key}=rev")
must("issuer join D --trust A/trust.json --key d.key")
publish("D", rules(), "--urgent")
publish("D", rules("first"), clock=0 if CONTROL else 200)
publish("D", rules("earlier revocation"), "--urgent"), time.sleep(1)
publish("A", rules("later revocation"), "--urgent"), time.sleep(1)
publish("D", rules("earlier revocation", "routine"))
start(f"issuer run A {link(7000, 7001, 7002)}"), start(f"issuer run D {link(7001, 7000, 7002)}")
device("truck", 7002, 7000, 7001)
time.sleep(25)
need(active("truck"), "no delivery")
conflicts = [json.loads(run(f"issuer status {m} --json").stdout)["classes"][0]["conflict"] for m in "AD"]
winners = [it and (it["winner"]["version"], it["is_in_force"]) for it in conflicts]
done(active("truck") == rules("later revocation"), f"the truck has '{active('truck').splitlines()[-1].decode()}'; winners on A and D: {winners}")
