"""Two gateways write static mirrors, which two web servers offer under one name. The gateway of the truck's server dies.

The truck has default options. It judges the server only by `heartbeats`, which it fetches about every 15 minutes, and which
must by then be 5 minutes old. It is right to have a revocation in ten minutes, as it does behind a stale UDP gateway.
`--control` gives the link `confirm=1m`.
"""

import functools
import time
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

from rigs.certificates import problems
from rigs.gateways import name_gateways
from rigs.web import background
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

asked = []


class Reply(SimpleHTTPRequestHandler):
    def log_message(self, *_):
        asked.append(self.path)


def gateway(n):
    background(ThreadingHTTPServer((f"127.0.0.{n}", 8080), functools.partial(Reply, directory=f"mirror{n}")).serve_forever)
    return device(f"gateway{n}", "udp://127.0.0.1:0?peer=127.0.0.1:7400", more=f"--mirror mirror{n}")


name_gateways("127.0.0.1", "127.0.0.2")
fleet(), publish("list", b"allow"), issuer("udp://127.0.0.1:7400")
doomed, _ = gateway(1), gateway(2)
device("truck", "http://gateways.test:8080" + "?confirm=1m" * CONTROL)
need(until(lambda: has("truck", "list", b"allow") and "/heartbeats" in asked, 60), "the first version did not come")

doomed.kill()
publish("list", b"deny 17", "--urgent")
began = time.time()
need(until(lambda: has("gateway2", "list", b"deny 17"), 60), "the sound gateway lacks the revocation")
ok = until(lambda: has("truck", "list", b"deny 17"), 660)
done(
    ok, f"the revocation {'came after' if ok else 'has not come in'} {time.time() - began:.0f} s; the link's problems: {problems('truck')}"
)
