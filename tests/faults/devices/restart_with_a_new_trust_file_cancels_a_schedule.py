"""A stopped truck has all of a scheduled bundle. It is started with the trust file of a plain rotation, and has no contact.
Right: it activates the bundle. --control starts it with the old trust file.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.rollouts import CONTROL, active, copy, done, link, must, need, not_before, publish, start, until

must("issuer init iss --stamp-bits 8"), copy("iss/trust.json", "old.json"), must("device init t --trust old.json")
publish("iss", "policy", "general"), publish("iss", "policy", "scheduled", not_before(date := int(time.time()) + 40))
must("issuer export iss parcel"), must("device import t parcel"), must("issuer rotate iss")
need(active("t", "policy") == "general", "the date came too soon")
start(f"device run t --trust {'old.json' if CONTROL else 'iss/trust.json'} {link(0)}")
ok = until(lambda: active("t", "policy") == "scheduled", date + 50 - time.time())
done(ok, f"after the date it runs {active('t', 'policy')}")
