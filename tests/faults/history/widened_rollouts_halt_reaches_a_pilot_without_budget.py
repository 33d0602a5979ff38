"""A new pilot takes a widened rollout, and spends its routine budget. The operator halts with `--urgent --without-store`.

The pilot must return to the general bundle at once. `--control` leaves out the widening.
"""

import os
import time

from rigs.bucket import CONTROL, active, device, done, init, must, need, publish, start, until
from rigs.conflicts import carry, on_device
from rigs.rollbacks import go_back

GENERAL, HARMFUL = os.urandom(60_000), os.urandom(10_000)
door = init()
must("device init t --trust trust.json --group pilots"), device("gw", 7000)
publish("A", GENERAL), publish("A", HARMFUL, "--stage group:pilots")
if not CONTROL:
    must("issuer promote A rev --stage group:depot")
carry("A", "gw")
start("device run t --trust trust.json --group pilots --link=udp://127.0.0.1:0?peer=127.0.0.1:7000&budget=1MB")
need(until(lambda: active("t") == HARMFUL, 30), "the pilot did not take the staged bundle")
publish("A", os.urandom(900_000), cls="maps"), carry("A", "gw"), time.sleep(6)
door.cut(), go_back("issuer rollback A rev --urgent --without-store", unheard=True), carry("A", "gw", "--without-store")
done(until(lambda: active("t") == GENERAL, 30), f"the pilot is {on_device('t')['state']}")
