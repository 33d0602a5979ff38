"""A truck with `budget=1MB` is killed 17 times in a row. Each kill forfeits 1% of the budget, so over 80% is left.

That empties the general bucket, and a truck that holds back is told of no routine release. So it never makes the advance that
a small change of its own class is promised. It is right to have that change at once. `--control` kills it only three times.
WAIT_S is how long to wait.
"""

import os
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

WAIT_S = int(os.environ.get("WAIT_S", "90"))
truck = lambda: device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7402&budget=1MB")
fleet(), publish("list", b"allow"), issuer("udp://127.0.0.1:7400")
device("gateway", "udp://127.0.0.1:7402?rate=50Mbit", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
daemon = truck()
need(until(lambda: has("truck", "list", b"allow"), 60), "the first version did not come")
for _ in range(3 if CONTROL else 17):
    time.sleep(1), daemon.kill(), daemon.wait()
    daemon = truck()
time.sleep(5)

publish("list", b"deny 17")
began = time.time()
ok = until(lambda: has("truck", "list", b"deny 17"), WAIT_S)
left = status("truck")["transports"][0]["budget_left_bytes"]
done(ok, f"the change {'came after' if ok else 'has not come in'} {time.time() - began:.0f} s, with {left} bytes left")
