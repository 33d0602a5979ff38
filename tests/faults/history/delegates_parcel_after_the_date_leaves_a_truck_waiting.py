"""A delegate schedules a bundle for everyone, and exports a parcel after the date.

A truck that imports it must run the bundle. Instead it waits, since nothing in the parcel was signed after the date.
`--control` has no delegate.
"""

import time

from rigs.bucket import CONTROL, active, done, must, publish
from rigs.conflicts import carry, delegate
from rigs.offices import copy
from rigs.rollouts import not_before

must("issuer init A --stamp-bits 8")
copy("A/trust.json", "trust.json") if CONTROL else delegate("D")
at = "A" if CONTROL else "D"
must("device init t --trust trust.json"), publish(at, "speed 90", "--urgent")
publish(at, "speed 50", not_before(time.time() + 8)), time.sleep(10), carry(at, "t")
done(active("t") == b"speed 50", f"after the date the truck runs {active('t')}")
