"""A NAT forgets the connection of a truck's long poll to a `--serve`, and passes new ones. A revocation follows.
Right: within two minutes the truck has it, or its status names a problem, as with static files.
With --control the connection stays."""

import subprocess
import time

from rigs.wires import CONTROL, device, done, drop, fleet, has, issuer, need, publish, status, until

problem = lambda: status("truck")["transports"][0]["problem"]
fleet(), publish("rev", b"allow all"), issuer(more="--serve 127.0.0.1:8080")
device("truck", "http://127.0.0.1:8080")
need(until(lambda: has("truck", "rev", b"allow all") and not problem(), 60), "no first delivery")
time.sleep(5)
connections = subprocess.check_output("ss -Htn state established dport = :8080".split(), text=True).splitlines()
ports = ", ".join(line.split()[2].rpartition(":")[2] for line in connections)
need(ports, "the truck has no long poll")
CONTROL or drop(f"tcp sport {{ {ports} }} drop; tcp dport {{ {ports} }}")
publish("rev", b"DENY", "--urgent")
has_come = until(lambda: has("truck", "rev", b"DENY"), 120)
done(has_come or problem(), f"within two minutes, the truck {'has' if has_come else 'lacks'} the revocation; its link's problem: {problem()}")
