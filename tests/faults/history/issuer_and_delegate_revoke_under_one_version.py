"""After one fast date, the issuer and a delegate give two revocations one version, and nobody notices.

A delegate publishes once with its clock an hour fast. While its link is down, it revokes, and so does the issuer. Once
the link is back, one `issuer status` must report the conflict. `--control` leaves out
the fast clock.
"""

import time

from rigs.bucket import CONTROL, active, device, done, link, must, need, publish, start, stop, until
from rigs.conflicts import delegate, report, status

must("issuer init A --stamp-bits 8")
delegate("D")
start(f"issuer run A {link(7001, 7003)}")
daemon = start(f"issuer run D {link(7002, 7003)}")
device("G", 7003, 7001, 7002)
first = publish("D", "deny 1\n", "--urgent", clock=0 if CONTROL else 3600)["version"]
need(until(lambda: report("A").get("version") == first, 30), "the issuer did not hear the delegate")
stop(daemon)
daemon = start(f"issuer run D {link(7004, 7005)}")
issuers = publish("A", "deny 1 2\n", "--urgent")["version"]
need(until(lambda: active("G") == b"deny 1 2\n", 30), "the gateway did not take the issuer's revocation")
delegates = publish("D", "deny 1 17\n", "--urgent")["version"]
time.sleep(5)
stop(daemon)
start(f"issuer run D {link(7002, 7003)}")
is_noticed = until(lambda: not (status("A")[0] and status("D")[0]), 90)
done(is_noticed, f"the versions are {issuers} and {delegates}, the gateway has {active('G')}, and a status fails: {is_noticed}")
