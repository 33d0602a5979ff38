"""A truck with `budget=1MB` and `confirm=1m` takes only a class of the issuer's. Six delegates of other classes run their daemons.
Right: a day's confirmations fit the 70% of the budget that routine traffic may use. In the control no delegate's daemon runs."""

import time

from rigs.gateways import Nat
from rigs.offices import CONTROL, active, done, link, must, need, publish, start, until

PORTS = range(7410, 7416)
must("issuer init iss --stamp-bits 8")
keys = {port: must(f"issuer keygen {port}.key").stdout.strip() for port in PORTS}
must("issuer rotate iss " + " ".join(f"--delegate {key}=maps{port}" for port, key in keys.items()))
for port in [] if CONTROL else PORTS:
    must(f"issuer join office{port} --trust iss/trust.json --key {port}.key")
    publish(f"office{port}", f"maps{port}", "first", "--urgent"), start(f"issuer run office{port} {link(port)}")
publish("iss", "routes", "first"), start(f"issuer run iss {link(7400)}")
for name in ("gateway", "truck"):
    must(f"device init {name} --trust iss/trust.json")
start(f"device run gateway --trust iss/trust.json {link(7402)} {link(0, 7400, *PORTS)}")
nat = Nat(7403, 7402)
start(f"device run truck --class routes --trust iss/trust.json {link(0, 7403)}&confirm=1m&budget=1MB")
is_quiet = lambda: not nat.billed(time.time() - 10)
need(until(lambda: active("truck", "routes") and is_quiet(), 180), "the truck has no bundle, or is never idle")
began = time.time()
need(until(lambda: any(at > began and len(data) > 100 for at, data in nat.down) and is_quiet(), 300), "no heartbeat came")
bill = nat.billed(next(at for at, data in nat.down if at > began and len(data) > 100) - 1)
done(1440 * bill <= 700_000, f"a confirmation cost {bill} bytes, which is {1440 * bill // 1000} kB a day")
