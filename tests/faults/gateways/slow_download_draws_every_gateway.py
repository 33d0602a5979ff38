"""A truck on a line of 4 kbit/s names four sound gateways, and fetches a revocation of 210 kB at the line's full speed. That takes over
five minutes, so the truck takes its gateway for a bad one, and asks all the others too, again and again.
Right (L1, B5): it is sent about what its `rate` allows. In the control the name has one address.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import collections
import os
import select
import socket
import threading
import time

from rigs.gateways import name_gateways
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

HOSTS, BYTES_A_SECOND, QUEUE_BYTES, WATCH_S = [f"127.0.1.{n}" for n in range(1, 2 if CONTROL else 5)], 500, 8_000, 140
sent = collections.Counter()


def bound(*address):
    made = socket.socket(type=socket.SOCK_DGRAM)
    made.bind(address)
    return made


def carry():
    insides, outside = {host: bound(host, 7403) for host in HOSTS}, bound("127.0.0.1", 0)
    queue, free_at, truck = [], 0, None
    while True:
        for ready in select.select([*insides.values(), outside], [], [], 0.005)[0]:
            data, sender = ready.recvfrom(65536)
            if ready is not outside:
                truck = sender
                outside.sendto(data, (ready.getsockname()[0], 7402))
                continue
            sent[sender[0]] += len(data)
            if sum(len(it[2]) for it in queue) <= QUEUE_BYTES:
                free_at = max(free_at, time.time()) + (len(data) + 28) / BYTES_A_SECOND
                queue.append((free_at, insides[sender[0]], data))
        while queue and queue[0][0] < time.time():
            _, inside, data = queue.pop(0)
            inside.sendto(data, truck)


name_gateways(*HOSTS)
threading.Thread(target=carry, daemon=True).start()
fleet()
publish("rev", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
for host in HOSTS:
    device(f"gw{host}", f"udp://{host}:7402", "udp://127.0.0.1:0?peer=127.0.0.1:7400")
device("truck", "udp://127.0.0.1:0?peer=gateways.test:7403" + os.environ.get("TRUCK_OPTIONS", "&rate=4kbit"))
need(until(lambda: has("truck", "rev", b"deny 1\n"), 60), "the first release did not arrive")
time.sleep(6)
publish("rev", os.urandom(210_000), "--urgent")
time.sleep(WATCH_S)
share = sent.total() / (WATCH_S * BYTES_A_SECOND)
need(share > 0.5, "the download did not start")
done(share < 1.25, f"in {WATCH_S} s the truck was sent {share:.2f} times its rate: {dict(sent)}")
