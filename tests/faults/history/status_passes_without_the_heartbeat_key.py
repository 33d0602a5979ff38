"""The issuer's heartbeat key is damaged or was not copied, so its daemon confirms nothing, and no truck recovers a lost floor.

`issuer status` must fail or warn, as it does without the release key. Instead it passes in silence, so runbook 7 says "you are
done". `--control` leaves the key intact.
"""

import os

from rigs.offices import CONTROL, active, done, key, link, must, need, publish, run, start, until

must("issuer init iss --stamp-bits 8"), publish("iss", "rev", "deny 17")
if not CONTROL:
    os.truncate(key("iss", "heartbeat"), 0)
start(f"issuer run iss {link(7400)}")
must("device init t --trust iss/trust.json"), start(f"device run t --trust iss/trust.json {link(0, 7400)}")
need(until(lambda: active("t", "rev"), 60), "no delivery")
beats = until(lambda: "heartbeat none" not in " ".join(must("device status t").stdout.split()), 8)
r = run("issuer status iss")
done(beats or r.returncode != 0 or "heartbeat" in r.stderr, f"heartbeats arrive: {beats}; status exits with {r.returncode}, and warns {r.stderr!r}")
