"""A truck has spent its routine budget when the writer of its static mirror dies. The name's other address has a sound mirror.

It is right to have a small revocation in ten minutes. `--control` leaves out the budget.
"""

import os
import time

from rigs.gateways import name_gateways
from rigs.web import web
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, run, until


def gateway(n):
    web(host=f"127.0.0.{n}", folder=f"mirror{n}")
    return device(f"gateway{n}", "udp://127.0.0.1:0?peer=127.0.0.1:7400", more=f"--mirror mirror{n}")


name_gateways("127.0.0.1", "127.0.0.2")
fleet(), publish("list", b"allow"), issuer("udp://127.0.0.1:7400")
doomed, _ = gateway(1), gateway(2)
device("truck", "http://gateways.test:8080?poll=2s" + ("" if CONTROL else "&budget=500kB"))
need(until(lambda: has("truck", "list", b"allow"), 90), "the first version did not come")
for _ in range(8):
    publish("maps", os.urandom(60_000)), time.sleep(3)
need(CONTROL or until(lambda: "holding back" in run("device status truck") or time.sleep(1), 100), "the budget is not spent")

doomed.kill()
publish("list", b"deny 17", "--urgent")
ok = until(lambda: has("truck", "list", b"deny 17"), 600)
done(ok, "the revocation came" if ok else "no revocation in ten minutes")
