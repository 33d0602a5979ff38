"""A truck with `budget=1MB` and two gateways spends its whole reserve on revocations of its class. One of 1.5 kB follows.
Right: it has that within ten minutes, since the refill pays for it in nine. With --control nothing is spent before.
"""

import os

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until


def arrives(size, secs):
    publish("rev", revocation := os.urandom(size), "--urgent --allow-shrink")
    return until(lambda: has("truck", "rev", revocation), secs)


fleet(), issuer("udp://127.0.0.1:7400")
for port in (7402, 7403):
    device(f"gw{port}", "udp://127.0.0.1:0?peer=127.0.0.1:7400", f"udp://127.0.0.1:{port}")
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402&peer=127.0.0.1:7403&budget=1MB")
need(arrives(100, 60), "no first delivery")
for size in [] if CONTROL else [100_000, 30_000, 10_000, 3_000, 1_500, 1_500]:
    need(not all(arrives(size, 6) for _ in range(100)), "the budget is not spent")
left = status("truck")["transports"][0]["budget_left_bytes"]
has_come = arrives(1_500, 600)
done(has_come, f"with {left} bytes shown as left, the truck {'has' if has_come else 'lacks'} the revocation after ten minutes")
