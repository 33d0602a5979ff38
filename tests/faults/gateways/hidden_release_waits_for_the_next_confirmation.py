"""A name has two gateways. That of a truck with `confirm=15m` answers polls and passes heartbeats on, but drops all word of a revocation.
Right: the truck has it within ten minutes. With --control nothing is dropped. It takes eleven minutes."""

import select
import socket
import time

from rigs.gateways import name_gateways
from rigs.web import background
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, until

HOSTS = ["127.0.0.4", "127.0.0.5"]
HEAD, HEARTBEAT, CHALLENGE, REPLY = 0x03, 3, 0xF0, 0xF4
used, hiding = [], None


def is_answer_or_heartbeat(frame):
    return CHALLENGE <= frame[0] <= REPLY or (frame[0] == HEAD and frame[6 if frame[1] < 0x80 else 7] & 7 == HEARTBEAT)


def gateway(host):
    front, back, truck = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM), None
    front.bind((host, 7402))
    while True:
        for ready in select.select([front, back], [], [])[0]:
            frame, sender = ready.recvfrom(65536)
            if ready is front:
                truck = sender
                used.append(host), back.sendto(frame, ("127.0.0.1", 7400))
            elif host != hiding or is_answer_or_heartbeat(frame):
                front.sendto(frame, truck)


name_gateways(*HOSTS), fleet(), publish("rev", b"deny 1"), issuer("udp://127.0.0.1:7400")
[background(gateway, host) for host in HOSTS]
device("truck", "udp://0.0.0.0:0?peer=gateways.test:7402&confirm=15m")
need(until(lambda: has("truck", "rev", b"deny 1"), 60), "no first delivery")
time.sleep(20)
hiding = None if CONTROL else used[-1]
publish("rev", b"deny 2", "--urgent")
has_come = until(lambda: has("truck", "rev", b"deny 2"), 600)
done(has_come, f"within ten minutes, the truck {'has' if has_come else 'lacks'} the revocation")
