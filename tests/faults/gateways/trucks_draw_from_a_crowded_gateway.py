"""A gateway with 150 guests offers its stock. Trucks with different links fetch 1.5 MB from it, and it is killed once meanwhile.
Right: each gets the bundle and then a large revocation, those of this release by asks, and none is sent twice what it needs.
A truck whose budget cannot pay for the bundle stays within that, and gets the revocation.
Usage: SCRIPT DRIFTCAST.  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.gateways import Nat, crowd, guests
from rigs.offices import earlier, must, start
from rigs.wires import device, done, fleet, has, issuer, need, publish, until

OLD, MAPS = os.urandom(2_000), os.urandom(1_500_000)
OPTIONS = {"plain": "", "moved": "", "small": "&mtu=300", "metered": "&budget=20MB", "poor": "&budget=600kB", "earlier": ""}
GATEWAY = ("gw", "udp://127.0.0.1:7402?rate=10Mbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
fleet("--oldest-program 0.2")
publish("rev", OLD)
issuer("udp://127.0.0.1:7400")
gateway = device(*GATEWAY)
need(until(lambda: crowd(7402, 150) or guests("gw") >= 150, 60), "the crowd was not let in")
nats = {name: Nat(7410 + place, 7402) for place, name in enumerate(OPTIONS)}
for place, (name, options) in enumerate(OPTIONS.items()):
    link = f"udp://127.0.0.1:0?peer=127.0.0.1:{7410 + place}{options}"
    if name == "earlier":
        must(f"device init {name} --trust trust.json", earlier("DRIFTCAST_8E85C00"))
        start(f"device run {name} --trust trust.json --link={link}", earlier("DRIFTCAST_8E85C00"))
    else:
        device(name, link)
need(until(lambda: all(has(name, "rev", OLD) for name in OPTIONS), 90), "the first release did not arrive")

began = time.time()
publish("maps", MAPS)
need(until(lambda: nats["moved"].billed() > 300_000, 90), "the bundle did not begin to arrive")
nats["moved"].rebind()
gateway.kill()
gateway.wait()
device(*GATEWAY)
rich = [name for name in OPTIONS if name != "poor"]
until(lambda: all(has(name, "maps", MAPS) for name in rich), 180)
revocation = OLD + os.urandom(20_000)
publish("rev", revocation, "--urgent")
until(lambda: all(has(name, "rev", revocation) for name in OPTIONS), 180)

lacking = [name for name in OPTIONS if not has(name, "rev", revocation) or (name in rich and not has(name, "maps", MAPS))]
asks = {name: sum(data[0] == 0x1C for _, data in nat.up) for name, nat in nats.items()}
bills = {name: nat.billed() for name, nat in nats.items()}
is_drawn = all((count > 0) == (name != "earlier") for name, count in asks.items())
is_thrifty = bills["poor"] <= 600_000 and all(bills[name] < 2 * len(MAPS) for name in rich)
largest = max(len(data) for at, data in nats["small"].down if at >= began)
done(not lacking and is_drawn and is_thrifty and largest <= 300, f"lacking: {lacking}; asks: {asks}; bills: {bills}; small frames: {largest}")
