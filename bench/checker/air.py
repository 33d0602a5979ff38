"""Carries every frame between the daemons on loopback, losing and repeating some, and makes junk out of them."""

import random
import selectors
import socket
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from check_vectors import h, uint

from .record import ISSUER, STANDBY
from .tap import HAS_LINK, HEAD, NONCE_BYTES, SIGNED_AT, Tap

LOOPBACK, GROUP = "127.0.0.1", "239.255.74.1"
LOSS, REPEATS = 0.05, 0.02
RATE_BPS, BEAM_BPS = 10_000_000, 4_000_000
# The default of 24 would spend most of a run on the issuer's stamps.
STAMP_BITS = 14
KEPT_FRAMES = 4000
BUDGET_BYTES = 10_000_000

Address = tuple[str, int]


@dataclass
class Route:
    """Where the frames go that `sender` sends to one socket: to each name, from a socket, at an address."""

    sender: str
    receivers: list[tuple[str, socket.socket, Address]]
    is_wire: bool = False


def bound(address: Address) -> socket.socket:
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, address[0] == GROUP)
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    udp.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(LOOPBACK))
    udp.bind(address)
    return udp


def arrivals(selector: selectors.BaseSelector) -> Iterator[tuple[Any, bytes, Address]]:
    """Some of the frames that wait, each with its socket's data and its source."""
    for key, _ in selector.select(0.1):
        assert isinstance(key.fileobj, socket.socket)
        for _ in range(64):
            try:
                frame, source = key.fileobj.recvfrom(65536, socket.MSG_DONTWAIT)
            except BlockingIOError:
                break
            if frame:
                yield key.data, frame, source


class Air:
    """Each radio has a multicast port of its own and the air bridges them, so that any one can be cut off."""

    def __init__(self, seed: int) -> None:
        self.rng, self.tap = random.Random(seed), Tap()
        self.selector = selectors.DefaultSelector()
        self.mouth, self.sink = bound((LOOPBACK, 0)), bound((LOOPBACK, 0))
        self.ports = iter(range(7000, 8000))
        self.links: dict[str, list[str]] = {}
        self.ears: dict[str, list[Address]] = {}
        self.cut: set[str] = set()
        # How many changed copies of each frame a liar puts ahead of it, by receiver.
        self.lies: dict[str, int] = {}
        self.loss = LOSS
        self.kept: list[bytes] = []
        self.issuer_wire_bytes = self.junk_frames = self.stamped_forgeries = 0

    def add_link(self, name: str, link: str, ear: Address | None) -> None:
        self.links.setdefault(name, []).append(link)
        self.ears.setdefault(name, []).extend([ear] if ear else [])

    def wire(self, a: str, b: str, one_way: bool = False, beam: str = f"rate={BEAM_BPS}") -> None:
        near, far = bound((LOOPBACK, 0)), bound((LOOPBACK, 0))
        at_a, at_b = (LOOPBACK, next(self.ports)), (LOOPBACK, next(self.ports))
        link_a = f"udp://{LOOPBACK}:{at_a[1]}?peer={LOOPBACK}:{near.getsockname()[1]}"
        link_b = f"udp://{LOOPBACK}:{at_b[1]}?peer={LOOPBACK}:{far.getsockname()[1]}"
        if one_way:
            self.add_link(a, f"{link_a}&direction=send&{beam}", None)
            self.add_link(b, f"udp://{LOOPBACK}:{at_b[1]}?direction=receive", at_b)
        else:
            self.add_link(a, f"{link_a}&rate={RATE_BPS}", at_a)
            self.add_link(b, f"{link_b}&rate={RATE_BPS}", at_b)
            self.selector.register(far, selectors.EVENT_READ, Route(b, [(a, near, at_a)], is_wire=True))
        self.selector.register(near, selectors.EVENT_READ, Route(a, [(b, far, at_b)], is_wire=not one_way))

    def radio(self, names: list[str]) -> None:
        addresses = {name: (GROUP, next(self.ports)) for name in names}
        for name, address in addresses.items():
            self.add_link(name, f"multicast://{GROUP}:{address[1]}?interface=lo&rate={RATE_BPS}", address)
            ear = bound(address)
            membership = socket.inet_aton(GROUP) + socket.inet_aton(LOOPBACK)
            ear.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
            others = [(other, self.mouth, to) for other, to in addresses.items() if other != name]
            self.selector.register(ear, selectors.EVENT_READ, Route(name, others))

    def metered_link(self) -> str:
        """It leads to a socket that nobody reads, so that the mesh's own links stay unmetered."""
        return f"udp://{LOOPBACK}:0?peer={LOOPBACK}:{self.sink.getsockname()[1]}&budget={BUDGET_BYTES}"

    def carry(self, stop: threading.Event) -> None:
        own = self.mouth.getsockname()
        while not stop.is_set():
            for route, frame, source in arrivals(self.selector):
                if source != own:
                    self.forward(route, frame)

    def forward(self, route: Route, frame: bytes) -> int:
        """Returns how many true copies were delivered."""
        if route.sender in (ISSUER, STANDBY):
            self.tap.hear(frame, time.time())
            self.issuer_wire_bytes += len(frame) * route.is_wire
        else:
            self.tap.hear_device(route.sender, frame)
        # Not even a replay may carry what it says.
        if route.sender in self.cut:
            return 0
        if len(self.kept) < KEPT_FRAMES:
            self.kept.append(frame)
        elif self.rng.random() < (0.3 if frame[0] < 0x20 else 0.02):
            self.kept[self.rng.randrange(KEPT_FRAMES)] = frame
        delivered = 0
        for name, udp, address in route.receivers:
            luck = self.rng.random()
            if name not in self.cut and luck >= self.loss:
                for _ in range(self.lies.get(name, 0)):
                    udp.sendto(mutated(frame, self.rng), address)
                    self.junk_frames += 1
                for _ in range(1 + (luck > 1 - REPEATS)):
                    udp.sendto(frame, address)
                    delivered += 1
        return delivered

    def flood(self, name: str, frames: int, rng: random.Random) -> None:
        """Straight at a daemon's ports, from an address that it does not know."""
        if not self.ears[name]:
            return
        heads = list(self.tap.heads)[-20:]
        for _ in range(frames):
            draw = rng.random()
            if draw < 0.15 or not heads or not self.kept:
                frame = rng.randbytes(rng.randrange(1500))
            elif draw < 0.45:
                frame = rng.choice(self.kept)
            elif draw < 0.75:
                frame = mutated(rng.choice(self.kept), rng)
            else:
                frame = self.forged(rng.choice(heads), draw > 0.9998, rng)
            self.mouth.sendto(frame, rng.choice(self.ears[name]))
        self.junk_frames += frames

    def forged(self, genuine: bytes, is_stamped: bool, rng: random.Random) -> bytes:
        """A head whose version is raised, so that it looks like news."""
        head = bytearray(genuine)
        version_at = SIGNED_AT + (16 if head[NONCE_BYTES] & HAS_LINK else 0)
        head[version_at + 3] |= 0x7F
        head[8:16] = rng.randbytes(8)
        self.stamped_forgeries += is_stamped
        digest = h(bytes(head[NONCE_BYTES:]))
        while is_stamped and int.from_bytes(h(digest + head[:NONCE_BYTES]), "big") >> 256 - STAMP_BITS:
            head[:NONCE_BYTES] = rng.randbytes(NONCE_BYTES)
        return bytes([HEAD]) + uint(len(head)) + head


def mutated(genuine: bytes, rng: random.Random) -> bytes:
    frame = bytearray(genuine)
    for _ in range(rng.randint(1, 3)):
        frame[rng.randrange(min(len(frame), rng.choice([12, 100, 1500])))] = rng.choice([0, 0xFF, rng.randrange(256)])
    return bytes(frame[: rng.randrange(len(frame))] if rng.random() < 0.2 else frame)
