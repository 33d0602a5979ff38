"""A delegate's release outlasts a rotation, and heartbeats of the new epoch confirm it. The truck then restarts out of reach.

It drops each saved confirmation of a release from an earlier epoch, so the class fails `--max-age` until the next contact.
Right: it passes after the restart as it did before. `--control` leaves the rotation out.
"""

import time

from rigs.base import stop
from rigs.offices import CONTROL, active, done, last, link, must, need, publish, run, start, until

must("issuer init iss --stamp-bits 8")
must(f"issuer rotate iss --delegate {must('issuer keygen maps.key').stdout.strip()}=maps")
must("issuer join office --trust iss/trust.json --key maps.key")
publish("office", "maps", "first", "--urgent"), publish("iss", "routes", "first")
if not CONTROL:
    must("issuer rotate iss")
must("device init truck --trust iss/trust.json")
time.sleep(35)
start(f"issuer run iss {link(7400)}"), start(f"issuer run office {link(7403, 7400)}")
truck = start(f"device run truck --trust iss/trust.json {link(7402, 7400, 7403)}")
verdict = lambda limit: run(f"device status truck --max-age {limit}")
need(until(lambda: active("truck", "maps") and verdict("15s").returncode == 0, 150), "the truck is not confirmed")

stop(truck), start(f"device run truck --trust iss/trust.json {link(7404)}"), time.sleep(2)
after = verdict("30s")
done(after.returncode == 0, f"after the restart, --max-age 30s exits with {after.returncode}. {last(after)}")
