"""An idle truck has a budget, and its NAT forgets the session between polls, as it does if a small budget makes those minutes apart.
Right: a poll costs only its handshake of 265 bytes. Twice that would be more than the whole of such a budget.
In the control the NAT keeps the port."""

import time

from rigs.gateways import Nat
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

fleet(), publish("rev", b"deny 1\n"), issuer("udp://127.0.0.1:7400")
device("gw", "udp://127.0.0.1:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
nat = Nat(7403, 7402)
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7403&budget=5MB&nat=12s")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 120), "the truck got nothing")
is_quiet = lambda: not nat.billed(time.time() - 4)
need(until(is_quiet, 120), "the truck is never idle")
bills = []
for _ in range(5):
    began = time.time()
    if not CONTROL:
        nat.rebind()
    need(until(lambda began=began: nat.down[-1][0] > began and is_quiet(), 120), "no poll was answered")
    bills.append(nat.billed(began))
# A report or a repeat may happen to be due with some of them.
done(min(bills) <= 400, f"the polls cost {bills} bytes")
