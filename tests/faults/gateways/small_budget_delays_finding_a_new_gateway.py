"""A truck has `budget=300kB`. Its gateway is replaced as the manual says: the name moves to another, and the first is stopped. A revocation follows.
Right: the truck, whose budget is all but unspent, has the revocation within ten minutes. In the control it has `confirm=15m` and no budget.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import subprocess
import time

from rigs.gateways import max_age, name_gateways
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, stop, until

name_gateways("127.0.0.4")
fleet()
publish("rev", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
first = device("gw1", "udp://127.0.0.4:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
device("gw2", "udp://127.0.0.5:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
device("truck", "udp://0.0.0.0:0?peer=gateways.test:7402&" + ("confirm=15m" if CONTROL else "budget=300kB"))
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the first release did not arrive")
time.sleep(5)
with open("hosts", "w") as hosts:
    hosts.write("127.0.0.5 gateways.test\n")
stop(first)
# Even news of the network does not have the name looked up sooner.
subprocess.run(["ip", "address", "add", "10.77.0.9/32", "dev", "lo"], check=True)
publish("rev", b"deny 2\n", "--urgent")
began = time.time()
arrived = until(lambda: has("truck", "rev", b"deny 2\n"), 600)
link = status("truck")["transports"][0]
done(
    arrived,
    f"the revocation {'arrived' if arrived else 'had not arrived'} after {time.time() - began:.0f} s; budget left: {link['budget_left_bytes']}; "
    f"link problem: {link['problem']}; --max-age 17m exits {max_age('truck', '17m')}",
)
