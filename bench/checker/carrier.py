"""A cellular carrier: a NAT between trucks and gateways, which bills each truck and can silence a gateway in mid-push."""

import selectors
import socket
import threading
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial

from check_vectors import RELEASE

from .air import LOOPBACK, RATE_BPS, Address, Air, Route, arrivals, bound
from .tap import HEAD, NONCE_BYTES, statement_parts

# A truck assumes this much of a NAT unless it is told otherwise.
NAT_S = 60
HEADER_BYTES = 28
PUSH = 0xF5


@dataclass
class Entry:
    """What the NAT knows of one port of a truck that has sent to one gateway."""

    inward: Route
    outward: Route
    used: float = 0


def is_push(frame: bytes) -> bool:
    """An earlier release sends and gets the bare statement."""
    return frame[0] == PUSH or any(kind == HEAD and part[NONCE_BYTES] & 7 == RELEASE for kind, part in statement_parts(frame))


class Carrier:
    def __init__(self, air: Air) -> None:
        self.air, self.selector = air, selectors.DefaultSelector()
        self.gateways: dict[str, Address] = {}
        self.entries: dict[tuple[str, str, Address], Entry] = {}
        # A gateway's trap is set by the first frame of its next push. No later frame passes until the trap is removed.
        self.traps: dict[str, threading.Event] = {}
        self.billed_bytes: Counter[str] = Counter()

    def add_gateway(self, name: str) -> None:
        self.gateways[name] = address = (LOOPBACK, next(self.air.ports))
        self.air.add_link(name, f"udp://{LOOPBACK}:{address[1]}?rate={RATE_BPS}", address)

    def add_truck(self, name: str, gateways: list[str], options: str = "") -> None:
        peers = []
        for gateway in gateways:
            inside = bound((LOOPBACK, 0))
            self.selector.register(inside, selectors.EVENT_READ, partial(self.send_out, name, gateway, inside))
            peers.append(f"peer={LOOPBACK}:{inside.getsockname()[1]}")
        self.air.add_link(name, f"udp://{LOOPBACK}:0?{'&'.join(peers)}{options}", None)

    def send_out(self, truck: str, gateway: str, inside: socket.socket, frame: bytes, source: Address) -> None:
        entry = self.entries.get((truck, gateway, source))
        if not entry or time.time() > entry.used + NAT_S:
            outside = bound((LOOPBACK, 0))
            entry = Entry(Route(gateway, [(truck, inside, source)]), Route(truck, [(gateway, outside, self.gateways[gateway])]))
            self.entries[truck, gateway, source] = entry
            self.selector.register(outside, selectors.EVENT_READ, partial(self.send_in, entry))
            self.air.ears[truck] = [source]
        entry.used = time.time()
        self.billed_bytes[truck] += len(frame) + HEADER_BYTES
        self.air.forward(entry.outward, frame)

    def send_in(self, entry: Entry, frame: bytes, _: Address) -> None:
        trap = self.traps.get(entry.inward.sender)
        if time.time() > entry.used + NAT_S or (trap and trap.is_set()):
            return
        self.billed_bytes[entry.outward.sender] += (len(frame) + HEADER_BYTES) * self.air.forward(entry.inward, frame)
        if trap and is_push(frame):
            trap.set()

    def carry(self, stop: threading.Event) -> None:
        while not stop.is_set():
            for handle, frame, source in arrivals(self.selector):
                handle(frame, source)
