"""Two daemons with `txbuf=off` share a line that passes KISS bytes as they are, as transparent serial radios do. A third station on it
sends the 14 bytes of a modem's answer, `TXBUF:99999`, once a second. Each daemon believes that its own modem is full, and sends nothing
but `TXBUF:` queries.
Right (L5, H2, H5): `txbuf=off` never sends `TXBUF:`, and the revocation crosses. With --control those bytes are sent as a data frame.
Usage: kiss_answer_that_nobody_asked_for_mutes_a_link.py DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import select
import socket
import time

from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish

WAIT_S, QUERY = int(os.environ.get("WAIT_S", "45")), b"\xc0\x06TXBUF:\xc0"
server = socket.create_server(("127.0.0.1", 8001))
server.settimeout(30)
fleet()
publish("rev", b"allow everyone\n")
issuer("kiss://127.0.0.1:8001?txbuf=off")
device("truck", "kiss://127.0.0.1:8001?txbuf=off")
ends, heard = [server.accept()[0] for _ in range(2)], bytearray()


def carry(bundle, secs, noise=b""):
    until, noise_at = time.time() + secs, 0
    while time.time() < until and not has("truck", "rev", bundle):
        if time.time() > noise_at:
            noise_at = time.time() + 1
            [end.sendall(noise) for end in ends]
        for end in select.select(ends, [], [], 0.1)[0]:
            heard.extend(data := end.recv(65536))
            ends[1 - ends.index(end)].sendall(data)
    return has("truck", "rev", bundle)


need(carry(b"allow everyone\n", 60), "the first release did not arrive")
third = b"\xc0" + (b"\x00" if CONTROL else b"\x06") + b"TXBUF:99999\xc0"
carry(b"deny driver 7 now\n", 2, third)
publish("rev", b"deny driver 7 now\n", "--urgent")
ok = carry(b"deny driver 7 now\n", WAIT_S, third)
done(ok and QUERY not in heard, f"the truck {'has' if ok else 'lacks'} the revocation, and {heard.count(QUERY)} queries were sent")
