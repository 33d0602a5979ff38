"""A bundle is sent ahead with `--stage 0%`, and then published with `--not-before` alone.

It must become active on the date, or the command must fail. Instead it is scheduled for nobody. `--control` does not send it ahead.
"""

import time

from rigs.offices import CONTROL, active, done, must, publish, run
from rigs.rollouts import not_before

must("issuer init A --stamp-bits 8"), must("device init t --trust A/trust.json"), publish("A", "rev", "speed 90")
if not CONTROL:
    publish("A", "rev", "speed 50", "--stage 0%")
code = publish("A", "rev", "speed 50", not_before(time.time() + 4), how=run).returncode
time.sleep(5), must("issuer export A parcel"), must("device import t parcel")
done(code != 0 or active("t", "rev") == "speed 50", f"publish gave {code}; after the date the truck runs {active('t', 'rev')}")
