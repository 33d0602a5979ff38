"""A gateway serves a mirror behind nginx. It is taken out of the DNS name, and its daemon is then stopped.

nginx answers 502 on the open connection, which the truck goes on using. So the truck never looks the name up again, and
misses a revocation that the name's present gateway has. It is right to have it in ten minutes. The truck's clock runs 40
times as fast. `--control` stops the old gateway's nginx too.
"""

import os

from rigs.base import private_mounts
from rigs.certificates import nginx, problems
from rigs.mirrors import FAST_CLOCK, SPEED
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, stop, until


def gateway(n):
    daemon = device(f"gateway{n}", "udp://127.0.0.1:0?peer=127.0.0.1:7400", more=f"--serve 127.0.0.1:900{n}")
    place = f"location / {{ proxy_pass http://127.0.0.1:900{n}; proxy_read_timeout 11m; }}"
    return daemon, nginx(8080, f"keepalive_time 24h; server {{ listen 127.0.0.{n}:8080; {place} }}", f"127.0.0.{n}")


def name(n):
    open("hosts", "w").write(f"127.0.0.{n} gateway.test\n")


private_mounts(), name(1)
need(os.system("mount --bind hosts /etc/hosts") == 0, "cannot replace the hosts file")
fleet(), publish("list", b"allow"), issuer("udp://127.0.0.1:7400")
(old, its_nginx), _ = gateway(1), gateway(2)
device("truck", "http://gateway.test:8080", env=FAST_CLOCK)
need(until(lambda: has("truck", "list", b"allow"), 60), "the first version did not come")

name(2), stop(old)
if CONTROL:
    stop(its_nginx)
publish("list", b"deny 17", "--urgent")
need(until(lambda: has("gateway2", "list", b"deny 17"), 60), "the new gateway lacks the revocation")
ok = until(lambda: has("truck", "list", b"deny 17"), 1800 / SPEED)
done(ok, "the revocation came" if ok else f"no revocation in 30 minutes: {problems('truck')}")
