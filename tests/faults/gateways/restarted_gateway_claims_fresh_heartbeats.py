"""Two gateways share a name. The first loses the issuer, and a revocation is published. Its /ready turns to 503, so it is restarted
every 100 s, as a health check would do. After each start it tells its trucks that it has just had a heartbeat.
Right: a truck with `confirm=15m` moves to the second gateway, and has the revocation within ten minutes. In the control nothing restarts.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import time

from rigs.gateways import max_age, name_gateways
from rigs.wires import CONTROL, device, done, drop, fleet, has, issuer, need, publish, status, stop, until

FIRST = "gw1", "udp://127.0.0.4:7402", "udp://127.0.0.1:7411?peer=127.0.0.1:7400"
name_gateways("127.0.0.4", "127.0.0.5")
fleet()
publish("rev", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
first = device(*FIRST)
device("truck", "udp://0.0.0.0:0?peer=gateways.test:7402&confirm=15m")
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the first release did not arrive")
device("gw2", "udp://127.0.0.5:7402", "udp://127.0.0.1:7412?peer=127.0.0.1:7400")
time.sleep(5)
drop("udp dport 7411")
publish("rev", b"deny 2\n", "--urgent")
began = time.time()
need(until(lambda: has("gw2", "rev", b"deny 2\n"), 60), "the second gateway lacks the revocation")
for _ in range(6):
    if arrived := until(lambda: has("truck", "rev", b"deny 2\n"), 100):
        break
    if not CONTROL:
        stop(first)
        first = device(*FIRST)
seen = status("truck")
done(
    arrived,
    f"the revocation {'arrived' if arrived else 'had not arrived'} after {time.time() - began:.0f} s; the truck says "
    f"{seen['classes']['rev']['state']}, link problem {seen['transports'][0]['problem']}, --max-age 17m exits {max_age('truck', '17m')}",
)
