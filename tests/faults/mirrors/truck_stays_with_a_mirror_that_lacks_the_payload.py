"""Two gateways serve mirrors under one name. The disk of the one that the truck uses fills, and a revocation is published.

That mirror names the release without its payload, and its heartbeats stay fresh. So the truck finds no fault with it, and
never tries the other address. It is right to have the revocation in ten minutes.
`--control` also stops the full gateway, and the truck then moves on.
"""

import os

from rigs.certificates import problems
from rigs.disks import tmpfs
from rigs.gateways import name_gateways
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, stop, until


def gateway(data, n):
    return device(data, "udp://127.0.0.1:0?peer=127.0.0.1:7400", more=f"--serve 127.0.0.{n}:8080")


name_gateways("127.0.0.1", "127.0.0.2"), tmpfs("disk", "400k")
first = os.urandom(5_000)
fleet(), publish("list", first), issuer("udp://127.0.0.1:7400")
full, _ = gateway("disk/full", 1), gateway("sound", 2)
device("truck", "http://gateways.test:8080")
need(until(lambda: has("truck", "list", first), 60), "the first version did not come")

os.system("cat /dev/zero >disk/filler 2>/dev/null")
second = first + os.urandom(50_000)
publish("list", second, "--urgent")
need(until(lambda: has("sound", "list", second), 60), "the sound gateway lacks the revocation")
if CONTROL:
    stop(full)
ok = until(lambda: has("truck", "list", second), 660)
done(ok, "the revocation came" if ok else f"no revocation in 11 minutes, and the link's problems are {problems('truck')}")
