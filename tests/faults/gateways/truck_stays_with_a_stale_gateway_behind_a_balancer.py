"""A load balancer with one address keeps each source port with its gateway, and gives new ones to a healthy gateway. The truck's gateway
loses the issuer, but goes on answering. A revocation follows.
Right: the truck has it within ten minutes. With --control that gateway is stopped."""

import select
import socket

from rigs.web import background
from rigs.wires import CONTROL, device, done, drop, fleet, has, issuer, need, publish, stop, until

healthy = 7402


def balance():
    front, sessions, trucks = socket.socket(type=socket.SOCK_DGRAM), {}, {}
    front.bind(("127.0.0.1", 7410))
    while True:
        for ready in select.select([front, *trucks], [], [])[0]:
            frame, sender = ready.recvfrom(65536)
            if ready is not front:
                front.sendto(frame, trucks[ready])
                continue
            if sender not in sessions:
                sessions[sender] = socket.socket(type=socket.SOCK_DGRAM), ("127.0.0.1", healthy)
            back, gateway = sessions[sender]
            trucks[back] = sender
            back.sendto(frame, gateway)


fleet(), publish("rev", b"deny 1"), issuer("udp://127.0.0.1:7400"), background(balance)
first, _ = (device(f"gw{port}", f"udp://127.0.0.1:{port}", f"udp://127.0.0.1:{port + 100}?peer=127.0.0.1:7400") for port in (7402, 7403))
device("truck", "udp://127.0.0.1:0?peer=127.0.0.1:7410")
need(until(lambda: has("truck", "rev", b"deny 1"), 60), "no first delivery")
healthy = 7403
drop("udp dport 7502")
CONTROL and stop(first)
publish("rev", b"deny 2", "--urgent")
need(until(lambda: has("gw7403", "rev", b"deny 2"), 60), "the healthy gateway lacks the revocation")
has_come = until(lambda: has("truck", "rev", b"deny 2"), 600)
done(has_come, f"within ten minutes, the truck {'has' if has_come else 'lacks'} the revocation")
