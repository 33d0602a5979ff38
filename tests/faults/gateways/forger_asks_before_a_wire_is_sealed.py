"""Somebody who hears nothing sends a gateway another truck's request for a large class, from the address of a truck with a budget. He
is lucky in his timing: it comes just after each of that truck's echoes. During an outage he also sends the truck challenges, as a
gateway that knows no seals would. The trucks run this release and 0.2.0, on a link that keeps rows and on one that does not.
Right: no truck is sent a symbol of that class, and each gets the next revocation. With --control nothing is forged.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.gateways import Nat
from rigs.offices import earlier, must
from rigs.wires import BIN, CONTROL, device, done, fleet, has, issuer, need, publish, stop, until

MAPS, ECHOES = os.urandom(1_000_000), b"\xf1\xf8"


class Forged(Nat):
    is_out = False

    def pass_up(self, data):
        if self.is_out:
            CONTROL or self.inside.sendto(b"\xf0" + os.urandom(8), self.truck)
            return
        super().pass_up(data)
        if data[0] in ECHOES and not CONTROL:
            self.outside.sendto(request, self.gateway)
            time.sleep(0.1)


def symbol_frames():
    return {name: sum(len(data) > 1_000 for _, data in nat.down) for name, nat in nats.items()}


fleet(), publish("rev", b"deny 1\n"), publish("maps", MAPS), issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402?rate=50Mbit", "udp://127.0.0.1:7412?rate=900kbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
need(until(lambda: has("gw", "maps", MAPS), 60), "the gateway got nothing")
own, other = Nat(7403, 7402), device("other", "udp://127.0.0.1:0?peer=127.0.0.1:7403")
need(until(lambda: has("other", "maps", MAPS), 90), "the other truck got nothing")
stop(other)
first_symbol_at = next(at for at, data in own.down if len(data) > 1_000)
request = [data for at, data in own.up if at < first_symbol_at and data[0] < 0xF0][-1][:-4]
nats = {}
for port, (release, program) in enumerate({"new": BIN, "old": earlier("DRIFTCAST_8E85C00")}.items(), 7404):
    for step in 0, 10:
        nats[name := f"{release}{step}"] = Forged(port + step, 7402 + step)
        must(f"device init {name} --trust trust.json", program)
        device(name, f"udp://127.0.0.1:0?peer=127.0.0.1:{port + step}&budget=50MB&nat=6s", more="--class rev", executable=program)
need(until(lambda: all(has(name, "rev", b"deny 1\n") for name in nats), 60), "a truck got nothing")
time.sleep(6)
at_first, Forged.is_out = symbol_frames(), True
time.sleep(15)
Forged.is_out = False
publish("rev", b"deny 2\n", "--urgent")
arrived = until(lambda: all(has(name, "rev", b"deny 2\n") for name in nats), 60)
time.sleep(10)
done(arrived and not any(symbol_frames().values()), f"frames of symbols: {at_first}, then {symbol_frames()}; the revocation came: {arrived}")
