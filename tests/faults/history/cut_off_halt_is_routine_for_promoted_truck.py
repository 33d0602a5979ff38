"""B loses the bucket during a rollout, and A promotes the harmful bundle. A new truck takes it, and spends its routine budget.
The operator halts the rollout on B with `--urgent --without-store`, and the gateway takes that.

The halt is urgent, so the truck must fetch the general bundle at once. Instead it is routine to every truck that has the
promotion, and waits for the budget. `--control` publishes the general bundle's file with the same flags.
"""

import os
import time

from rigs.bucket import CONTROL, active, device, done, init, join, must, need, publish, start, until
from rigs.conflicts import carry, on_device
from rigs.rollbacks import go_back

GENERAL, HARMFUL = os.urandom(60_000), os.urandom(10_000)
init()
door = join("B")
must("device init t --trust trust.json"), device("gw", 7000)
publish("A", GENERAL), publish("A", HARMFUL, "--stage group:pilots"), must("issuer export B parcel")
door.cut(), must("issuer promote A rev"), carry("A", "gw")
start("device run t --trust trust.json --link=udp://127.0.0.1:0?peer=127.0.0.1:7000&budget=1MB")
need(until(lambda: active("t") == HARMFUL, 30), "the truck did not take the promotion")
publish("A", os.urandom(900_000), cls="maps"), carry("A", "gw"), time.sleep(6)
publish("B", GENERAL, "--urgent --without-store") if CONTROL else go_back("issuer rollback B rev --urgent --without-store", unheard=True)
carry("B", "gw", "--without-store")
need(until(lambda: active("gw") == GENERAL, 10), "the gateway did not take the halt")
is_halted, shown = until(lambda: active("t") == GENERAL, int(os.environ.get("WAIT", "30"))), on_device("t")
done(is_halted, f"the truck is {shown['state']}, has {shown['progress']}, and lacks the urgent version {shown['missing_urgent_version']}")
