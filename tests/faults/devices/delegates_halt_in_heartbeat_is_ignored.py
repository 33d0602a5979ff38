"""A delegate schedules a bundle and halts it. A truck misses the halt's release, and hears the heartbeats that name it.

As in the issuer's own classes, it must hold the bundle back. Instead it says `current`, and activates the cancelled bundle
on the date. `--control` has the issuer publish the class.
"""

import time

from rigs.rollbacks import go_back
from rigs.rollouts import CONTROL, come_to, done, holds_scheduled, link, must, need, not_before, publish, runs, start, stop, until
from rigs.schedules import RECEIVE, SEND, Sky, policy, status

must("issuer init iss --stamp-bits 8")
signer = "iss" if CONTROL else "office"
if not CONTROL:
    must(f"issuer rotate iss --delegate {must('issuer keygen office.key').stdout.strip()}=policy")
    must("issuer join office --trust iss/trust.json --key office.key")
    start(f"issuer run office {link(7401, 7400)}")
publish(signer, "policy", "general", "--urgent")
must("device init t --trust iss/trust.json")
sky, line = Sky(), f"issuer run iss {SEND} {link(7400, 7401)}"
daemon, _ = start(line), start(f"device run t --trust iss/trust.json {RECEIVE}")
need(come_to("general", "t"), "the general bundle did not arrive")
date = int(time.time()) + 35
publish(signer, "policy", "scheduled", not_before(date))
need(until(lambda: holds_scheduled("t"), 15), "the schedule did not arrive")
sky.loses = b"policy"
go_back(f"issuer rollback {signer} policy --urgent", unheard=True)
time.sleep(8)
stop(daemon)
restarted = time.time()
start(line)  # A daemon signs a heartbeat when it starts, which saves waiting a minute.
need(until(lambda: status("t")["heartbeat_age_s"] < time.time() - restarted, 15) and time.time() < date, "no heartbeat came in time")
until(lambda: runs("t") == ["scheduled"], date + 10 - time.time())
done(runs("t") == ["general"], f"after the date the truck runs {runs('t')}, and is {policy('t')['state']}")
