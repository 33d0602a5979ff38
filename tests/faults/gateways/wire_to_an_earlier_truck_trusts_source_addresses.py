"""A truck of 0.2.0 with `budget=1MB` takes one small class, and idles at a gateway. Copies of another truck's request for a large class
reach the gateway from the idle truck's address.
Right: the gateway sends the truck no more than was forged, or so. With --control nothing is forged."""

import os
import time

from rigs.gateways import Nat
from rigs.offices import earlier, must, start
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, stop, until

OLD, MAPS = earlier("DRIFTCAST_8E85C00"), os.urandom(2_000_000)


def truck(name, rest):
    must(f"device init {name} --trust trust.json", OLD)
    return start(f"device run {name} --trust trust.json --link udp://127.0.0.1:0?peer=127.0.0.1:{rest}", OLD)


fleet(), publish("rev", b"deny 1\n"), publish("maps", MAPS), issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402?rate=50Mbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
need(until(lambda: has("gw", "maps", MAPS), 60), "the gateway got nothing")
own, idle, other = Nat(7403, 7402), Nat(7404, 7402), truck("other", "7403")
need(until(lambda: has("other", "maps", MAPS), 90), "the other truck got nothing")
stop(other)
first_symbol_at = next(at for at, data in own.down if len(data) > 1_000)
request = [data for at, data in own.up if at < first_symbol_at and data[0] < 0xF0][-1]
truck("truck", "7404&budget=1MB --class rev")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the truck got nothing")
time.sleep(8)
began, forged = time.time(), 0
for _ in range(10):
    forged += 0 if CONTROL else idle.outside.sendto(request, idle.gateway) + 28
    time.sleep(2)
done(idle.billed(began) <= 10 * forged + 20_000, f"{forged} forged bytes put {idle.billed(began)} on the truck's bill")
