"""The path to a gateway's idle truck silently drops datagrams of over 1,000 bytes. Three revocations of 1 to 3 kB are published.
Right: each arrives within 30 s. With --control the path drops nothing.
Usage: narrow_path_is_found_slowly_for_a_row.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import random
import time

from rigs.wires import CONTROL, device, done, drop, fleet, has, issuer, need, publish, until

noise = random.Random(1).randbytes
bundle = noise(1000).hex().encode()
fleet()
publish("rev", bundle)
issuer("udp://127.0.0.1:7000")
device("gw", "udp://127.0.0.1:0?peer=127.0.0.1:7000", "udp://127.0.0.1:7402")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402")
need(until(lambda: has("truck", "rev", bundle), 20), "no first delivery")
drop(None if CONTROL else "udp sport 7402 udp length > 1008")
took = []
for size in 1200, 2500, 2500:
    time.sleep(7)
    bundle += noise(size).hex().encode()
    publish("rev", bundle, "--urgent")
    began = time.time()
    if not until(lambda: has("truck", "rev", bundle), 30):
        done(False, f"after 30 s the truck lacks a revocation of {size} bytes; those before took {took} s")
    took.append(round(time.time() - began))
done(True, f"the revocations took {took} s")
