"""Somebody who hears nothing forges both addresses of a wire, twenty times a second. He sends each end challenges, echoes, polls and
offers of a word, as if the other had been replaced, and sends the gateway another truck's request for a large class.
Right: the truck is sent no symbol of that class, and gets a revocation of 50 kB. In the control nothing is forged.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import threading
import time

from rigs.gateways import Nat
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, stop, until

MAPS, NEW = os.urandom(1_000_000), os.urandom(50_000)


def forge(nat):
    while not CONTROL:
        marked = b"\xa0" + os.urandom(3)
        cookies = [b"\xf0" + os.urandom(8), b"\xf1" + os.urandom(8), b"\xf1" + os.urandom(12)]
        answers = [b"\xf3" + marked + bytes(4), b"\xf4" + marked + bytes(5) + b"\x0f\x04" + marked]
        for frame in [*cookies, b"\xf2" + bytes(8), b"\xf2" + marked + b"\x0d" + bytes(3), *answers, request]:
            nat.inside.sendto(frame, nat.truck)
            nat.outside.sendto(frame, nat.gateway)
        time.sleep(0.05)


def symbol_frames(since):
    return [sum(at > since and len(data) > 1_000 for at, data in nat.down) for nat in nats.values()]


fleet()
publish("rev", b"deny 1\n")
publish("maps", MAPS)
issuer("udp://127.0.0.1:7400")
# The first link keeps its idle guests as rows, and the second does not.
device("gw", "udp://127.0.0.1:7402?rate=50Mbit", "udp://127.0.0.1:7412?rate=900kbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
need(until(lambda: has("gw", "maps", MAPS), 60), "the gateway got nothing")
own = Nat(7403, 7402)
other = device("other", "udp://127.0.0.1:0?peer=127.0.0.1:7403")
need(until(lambda: has("other", "maps", MAPS), 90), "the other truck got nothing")
stop(other)
first_symbol_at = next(at for at, data in own.down if len(data) > 1_000)
request = [data for at, data in own.up if at < first_symbol_at and data[0] < 0xF0][-1]
nats = {7404: Nat(7404, 7402), 7414: Nat(7414, 7412)}
for port in nats:
    device(f"truck{port}", f"udp://127.0.0.1:0?peer=127.0.0.1:{port}&nat=6s", more="--class rev")
    need(until(lambda port=port: has(f"truck{port}", "rev", b"deny 1\n"), 60), "a truck got nothing")
# A truck with no budget also fetches other classes, to carry them.
time.sleep(8)
need(until(lambda: not any(symbol_frames(time.time() - 8)), 120), "the trucks do not fall idle")
began = time.time()
for nat in nats.values():
    threading.Thread(target=forge, args=[nat], daemon=True).start()
time.sleep(30)
symbols = symbol_frames(began)
publish("rev", NEW, "--urgent")
arrived = until(lambda: all(has(f"truck{port}", "rev", NEW) for port in nats), 60)
done(arrived and not any(symbols), f"the trucks were sent {symbols} frames of symbols; the revocation {'came' if arrived else 'did not come'}")
