"""Two daemons with default options share a line that passes KISS bytes as they are. A third station on it sends the bytes of a modem's
answer, `TXBUF:99999`, five times a second.
Right: a revocation of 5 kB, which needs 6 s of the line, crosses in a minute. With --control those bytes are sent as a data frame."""

import os
import select
import socket
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish

REVOCATION = os.urandom(5_000)
server = socket.create_server(("127.0.0.1", 8001))
server.settimeout(60)
fleet(), publish("rev", b"allow everyone\n")
issuer("kiss://127.0.0.1:8001"), device("truck", "kiss://127.0.0.1:8001")
ends = [server.accept()[0] for _ in range(2)]


def carry(bundle, secs, noise=b""):
    until, noise_at = time.time() + secs, 0
    while time.time() < until and not has("truck", "rev", bundle):
        if time.time() > noise_at:
            noise_at = time.time() + 0.2
            [end.sendall(noise) for end in ends]
        for end in select.select(ends, [], [], 0.1)[0]:
            ends[1 - ends.index(end)].sendall(end.recv(65536))
    return has("truck", "rev", bundle)


need(carry(b"allow everyone\n", 60), "the first release did not arrive")
third = b"\xc0" + (b"\x00" if CONTROL else b"\x06") + b"TXBUF:99999\xc0"
carry(REVOCATION, 2, third)
publish("rev", REVOCATION, "--urgent")
has_come = carry(REVOCATION, 60, third)
done(has_come, f"within a minute, the truck {'has' if has_come else 'lacks'} the revocation")
