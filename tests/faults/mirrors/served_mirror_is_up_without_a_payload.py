"""The disk of a gateway with `--serve` fills, so its mirror names a revocation and cannot give it.

It is right for the gateway's status to show that mirror as down and to name the class, until the payload has come.
`--control` leaves the disk its room.
"""

import os

from rigs.disks import tmpfs
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

mirror = lambda: next(it for it in status("disk/gateway")["transports"] if it["name"].startswith("mirror"))
tmpfs("disk", "400k")
first = os.urandom(5_000)
fleet(), publish("list", first), issuer("udp://127.0.0.1:7400")
device("disk/gateway", "udp://127.0.0.1:0?peer=127.0.0.1:7400", more="--serve 127.0.0.1:8080")
need(until(lambda: has("disk/gateway", "list", first) and mirror()["up"], 60), "the first version did not come")

os.system("cat /dev/zero >disk/filler 2>/dev/null" if not CONTROL else "touch disk/filler")
second = first + os.urandom(50_000)
publish("list", second, "--urgent")
has_told = CONTROL or until(lambda: not mirror()["up"] and "a payload of list" in mirror()["problem"], 120)
said = mirror()["problem"]
os.remove("disk/filler")
is_back = has_told and until(lambda: has("disk/gateway", "list", second) and mirror()["up"], 120)
done(is_back, f"without the payload the mirror's problem was {said!r}, and it is now {mirror()['problem']!r}")
