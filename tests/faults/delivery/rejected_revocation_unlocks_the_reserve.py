"""A truck has a budget of 100 kB a day, and its check has rejected one class's revocation. Forty classes that it does not take
then get 200 revocations, and its other class gets one of 1,500 bytes.
Right: it has that within ten minutes. With --control the check accepts.
Usage: rejected_revocation_unlocks_the_reserve.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

fleet()
listed = os.urandom(5000)
publish("rev", listed)
issuer("udp://127.0.0.1:7000")
device("gateway", "udp://127.0.0.1:0?peer=127.0.0.1:7000", "udp://127.0.0.1:7402")
check = "true" if CONTROL else "false"
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402&budget=100kB", more=f"--class rev,bad --check bad={check}")
need(until(lambda: has("truck", "rev", listed), 20), "no first delivery")
publish("bad", os.urandom(300), "--urgent")
for n in range(200):
    publish(f"o{n % 40}", os.urandom(900), "--urgent")
    time.sleep(0.3)
listed += os.urandom(1500)
publish("rev", listed, "--urgent")
began = time.time()
has_it = until(lambda: has("truck", "rev", listed), 600)
link = status("truck")["transports"][0]
done(has_it, f"after {time.time() - began:.0f} s; the link has carried {link['sent_bytes'] + link['received_bytes']} bytes")
