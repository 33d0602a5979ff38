"""A name has three gateways, and each truck starts at a hostile one, which answers polls and passes heartbeats on. Two of the three
are hostile. For one truck they withhold a revocation's statement. For two others, one with `budget=1MB`, they withhold its symbols.
Right: every truck has the revocation within ten minutes. In the control nothing is withheld.
Usage: SCRIPT DRIFTCAST [--control].  Exit 0: right; 1: fault; 2: could not test."""

import os
import select
import socket
import threading
import time

from rigs.gateways import name_gateways
from rigs.wires import CONTROL, device, done, fleet, has, issuer, need, publish, status, until

HOSTS, NEW = ["127.0.0.4", "127.0.0.5", "127.0.0.6"], os.urandom(20_000)
HEAD, HEARTBEAT, CHALLENGE, REPLY, PUSH, SYMBOLS = 0x03, 3, 0xF0, 0xF4, 0xF5, range(0x20, 0x80)


def is_answer_or_heartbeat(frame):
    tag_at = 6 if frame[1] < 0x80 else 7
    return CHALLENGE <= frame[0] <= REPLY or (frame[0] == HEAD and frame[tag_at] & 7 == HEARTBEAT)


def is_not_symbols(frame):
    return frame.lstrip(b"\0")[0] not in SYMBOLS and (frame[0] != PUSH or len(frame) < 400)


class Gateway:
    """Stands between one truck and the issuer, and gives the truck only the frames that it `passes`."""

    def __init__(self, address):
        self.front, self.back = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
        self.front.bind(address)
        self.passes, self.truck, self.frames = bool, None, 0
        threading.Thread(target=self.run, daemon=True).start()

    def run(self):
        while True:
            for ready in select.select([self.front, self.back], [], [])[0]:
                frame, sender = ready.recvfrom(65536)
                if ready is self.front:
                    self.truck, self.frames = sender, self.frames + 1
                    self.back.sendto(frame, ("127.0.0.1", 7400))
                elif self.passes(frame):
                    self.front.sendto(frame, self.truck)


TRUCKS = {
    "untold": (7402, is_answer_or_heartbeat, ""),
    "unserved": (7403, is_not_symbols, ""),
    "metered": (7404, is_not_symbols, "&budget=1MB"),
}
name_gateways(*HOSTS)
fleet()
publish("rev", b"deny 1\n")
issuer("udp://127.0.0.1:7400")
gateways = {name: [Gateway((host, port)) for host in HOSTS] for name, (port, _, _) in TRUCKS.items()}
for name, (port, _, options) in TRUCKS.items():
    device(name, f"udp://0.0.0.0:0?peer=gateways.test:{port}{options}")
need(until(lambda: all(has(name, "rev", b"deny 1\n") for name in TRUCKS), 60), "the first release did not arrive")
time.sleep(8)
for name, (_, passes, _) in TRUCKS.items():
    for gateway in sorted(gateways[name], key=lambda it: -it.frames)[: 0 if CONTROL else 2]:
        gateway.passes = passes
publish("rev", NEW, "--urgent")
began, took = time.time(), {}
while len(took) < len(TRUCKS) and time.time() < began + 600:
    time.sleep(2)
    took = {name: round(time.time() - began) for name in TRUCKS if has(name, "rev", NEW)} | took
    need(status("untold")["heartbeat_age_s"] < 150, "heartbeats were not passed on")
need(CONTROL or all(seconds > 10 for seconds in took.values()), f"the revocation was not withheld: {took}")
done(len(took) == len(TRUCKS), f"seconds until the revocation arrived: {took}; it did not reach {sorted(TRUCKS.keys() - took)}")
