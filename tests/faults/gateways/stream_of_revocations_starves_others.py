"""A gateway has 5,000 guests and 2 Mbit/s, so a push to all takes six seconds, as with 250,000 on 100 Mbit/s. A small revocation comes each second.
Right: within ten minutes a truck gets a revocation of 200 kB of another class. With --control the stream stops after that one."""

import multiprocessing
import os
import threading
import time

from rigs.gateways import guests
from rigs.light_guests import GUESTS, Witness, be_crowd
from rigs.offices import must
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until


def stream():
    while is_streaming:
        revs.append(revs[-1] + os.urandom(40))
        open("next", "wb").write(revs[-1]), must("issuer publish iss rev next --urgent"), time.sleep(1)


revs, large, is_streaming = [os.urandom(2_000)], os.urandom(200_000), True
fleet("--oldest-program 0.2"), publish("rev", revs[0]), publish("crl", b"none"), issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402?rate=2Mbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
Witness(7409, 7402), device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7409")
need(until(lambda: has("truck", "rev", revs[0]), 90), "the first release did not arrive")
time.sleep(6), multiprocessing.Process(target=be_crowd, daemon=True).start()
need(until(lambda: guests("gw") > GUESTS * 0.95, 120), "the crowd was not let in")
threading.Thread(target=stream, daemon=True).start()
need(until(lambda: len(revs) > 30, 300), "the stream did not begin")
publish("crl", large, "--urgent")
is_streaming, began = not CONTROL, time.time()
done(until(lambda: has("truck", "crl", large), 600), f"after {time.time() - began:.0f} s")
