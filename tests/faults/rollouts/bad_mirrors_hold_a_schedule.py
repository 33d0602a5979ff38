"""An issuer has a sound mirror, a stale one and one that can never be read. A schedule's date comes.
Right: a revocation reaches a truck by the sound mirror while the date waits, the schedule is released within a minute or so, and
the issuer raises no alarm. With --control every mirror can be read."""

import datetime
import os

from rigs.base import read
from rigs.mirrors import LINK, serve
from rigs.offices import CONTROL, active, copy, done, must, need, publish, run, start, stop, until

must("issuer init iss --stamp-bits 8"), publish("iss", "policy", "old", "--urgent")
copy("iss/trust.json", "trust.json")
issuer = start("issuer run iss --mirror stale")
need(until(lambda: read("stale/head"), 30), "no mirror")
stop(issuer), publish("iss", "policy", "general")
date = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=20)
publish("iss", "policy", "scheduled", f"--not-before {date:%Y-%m-%dT%H:%M:%SZ}")
copy("stale", "down")
if not CONTROL:
    os.remove("down/head"), os.symlink("head", "down/head")

issuer = start("issuer run iss --mirror mirror --mirror stale --mirror down")
serve(), must("device init van --trust trust.json"), start(f"device run van --trust trust.json --link {LINK}?poll=1s")
need(CONTROL or until(lambda: b"a mirror has not been read" in read("iss.log"), 50), "the date does not wait")
publish("iss", "rev", "revocation", "--urgent")
is_revoked = until(lambda: active("van", "rev") == "revocation", 30)
is_released = until(lambda: b"has come" in read("iss.log") and active("van", "policy") == "scheduled", 80)
stop(issuer)
status = run("issuer status iss")
done(
    is_revoked and is_released and not status.returncode,
    f"the revocation came: {is_revoked}; the schedule is released: {is_released}; status exits with {status.returncode}: {status.stderr}",
)
