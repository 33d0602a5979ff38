"""A gateway with `--memory-mb 32` has 16 UDP links, and each gets 26,000 idle guests, as many as that limit allows.
Right: it allocates no more than 32 MB. With --control only one link gets guests."""

import contextlib
import re
import socket

from rigs.gateways import echo
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

PORTS, BATCH = range(7402, 7418), 100
fleet(), publish("rev", b"deny 1\n"), issuer("udp://127.0.0.1:7400")
links = [f"udp://127.0.0.1:{port}?rate=1000Mbit" for port in PORTS]
gateway = device("gw", *links, "udp://127.0.0.1:0?peer=127.0.0.1:7400", more="--memory-mb 32")
need(until(lambda: has("gw", "rev", b"deny 1\n"), 60), "the gateway got nothing")
crowded, most_bytes = PORTS[:1] if CONTROL else PORTS, 0
for own_port in range(10_000, 10_000 + 26_000 // BATCH):
    guests = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(BATCH)]
    for host, guest in enumerate(guests, 1):
        guest.bind((f"127.0.1.{host}", own_port)), guest.settimeout(0.1)
        [guest.sendto(b"\xf2" + bytes(8), ("127.0.0.1", port)) for port in crowded]
    for guest in guests:
        with guest, contextlib.suppress(TimeoutError):
            for _ in crowded:
                challenge, link = guest.recvfrom(100)
                guest.sendto(echo(challenge), link)
    if gateway.poll() is not None:
        done(False, f"the gateway ended with {gateway.poll()}")
    most_bytes = max(most_bytes, 1024 * int(re.search(r"RssAnon:\s*(\d+)", open(f"/proc/{gateway.pid}/status").read())[1]))
    if most_bytes > 32_000_000:
        break
count = sum(link["peers"] for link in status("gw")["transports"])
need(count > 1_000, f"only {count} guests were let in")
done(most_bytes <= 32_000_000, f"with {count} guests, the gateway allocated {most_bytes / 1e6:.1f} MB")
