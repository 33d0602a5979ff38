"""A truck with one uplink takes `cards`. The issuer publishes 300 kB of `maps` and revokes in `keys`. A reload then adds `keys`.
Right: the truck pays next to nothing for the two, and is pushed revocations of `keys` after the reload. In the control nothing else is published."""

import os
import signal
import time
from pathlib import Path

from rigs.gateways import Nat
from rigs.offices import CONTROL, active, done, link, must, need, publish, start, until


def configure(*classes):
    Path("truck.toml").write_text(f'data = "truck"\ntrust = "iss/trust.json"\nlink = ["udp://127.0.0.1:0?peer=127.0.0.1:7403"]\nclass = {list(classes)}\n')


must("issuer init iss --stamp-bits 8")
publish("iss", "cards", "first"), publish("iss", "keys", "first"), start(f"issuer run iss {link(7400)}")
for name in ("gateway", "truck"):
    must(f"device init {name} --trust iss/trust.json")
start(f"device run gateway --trust iss/trust.json {link(7402)} {link(0, 7400)}")
need(until(lambda: active("gateway", "keys"), 60), "the gateway has no bundle")
nat = Nat(7403, 7402)
configure("cards")
truck = start("device run --config truck.toml")
need(until(lambda: active("truck", "cards") and not nat.billed(time.time() - 6), 120), "the truck has no bundle, or is never idle")
began = time.time()
if not CONTROL:
    publish("iss", "maps", os.urandom(150_000).hex()), publish("iss", "keys", "first, second", "--urgent")
    need(until(lambda: active("gateway", "maps"), 60), "the gateway has no maps")
publish("iss", "cards", "first, second", "--urgent")
need(until(lambda: active("truck", "cards") == "first, second", 60), "the truck lacks its own revocation")
need(until(lambda: not nat.billed(time.time() - 6), 120), "the truck is never idle")
bill = nat.billed(began)
configure("cards", "keys")
truck.send_signal(signal.SIGHUP)
need(until(lambda: active("truck", "keys") and not nat.billed(time.time() - 6), 120), "the truck lacks its new class")
publish("iss", "keys", "first, second, third", "--urgent")
has_revocation = until(lambda: active("truck", "keys") == "first, second, third", 180)
done(bill < 5_000 and has_revocation, f"the truck paid {bill} bytes, and {'has' if has_revocation else 'lacks'} its new class's revocation")
