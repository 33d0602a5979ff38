"""A client opens 400 long polls of an hour at a `--serve` with 48 MB. Three trucks have the same address, as behind a NAT or a proxy.
Right: each gets the revocation within a minute. With --control the client opens 100."""

import contextlib
import http.client
import socket

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

TRUCKS = ["a", "b", "c"]
fleet(), publish("rev", b"DENY", "--urgent"), issuer("udp://127.0.0.1:7001")
device("gateway", "udp://127.0.0.1:7002?peer=127.0.0.1:7001", more="--serve 127.0.0.1:8081 --memory-mb 48")
device("first", "http://127.0.0.1:8081")
need(until(lambda: has("first", "rev", b"DENY"), 60), "no first delivery")
with contextlib.closing(http.client.HTTPConnection("127.0.0.1", 8081)) as asker:
    asker.request("GET", "/head")
    tag, polls = asker.getresponse().headers["ETag"].strip('"'), []
for _ in range(100 if CONTROL else 400):
    with contextlib.suppress(OSError):
        polls.append(socket.create_connection(("127.0.0.1", 8081), 1))
        polls[-1].sendall(f"GET /head?after={tag}&wait=3600 HTTP/1.1\r\nHost: x\r\n\r\n".encode())
for name in TRUCKS:
    device(name, "http://127.0.0.1:8081?poll=2s")
have_all = until(lambda: all(has(name, "rev", b"DENY") for name in TRUCKS), 60)
done(have_all, f"beside {len(polls)} polls from their own address, {'all trucks have' if have_all else 'a truck lacks'} the revocation")
