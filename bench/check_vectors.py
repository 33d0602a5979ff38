#!/usr/bin/env python3
"""Checks the golden vectors by docs/protocol.md, with none of Driftcast's code: check_vectors.py GOLDEN.txt"""

import hashlib
import sys
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

T = TypeVar("T")
ROOT, RELEASE, HEARTBEAT = 1, 2, 3
BUNDLE = b"deny truck 17\n"


def h(data: bytes, length: int = 32) -> bytes:
    return hashlib.sha256(data).digest()[:length]


def uint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + uint(number >> 7)


def require(holds: bool, what: str) -> None:
    if not holds:
        raise ValueError(f"wrong {what}")


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, count: int) -> bytes:
        require(self.at + count <= len(self.data), "length: too short")
        self.at += count
        return self.data[self.at - count : self.at]

    def rest(self) -> bytes:
        return self.take(len(self.data) - self.at)

    def end(self) -> None:
        require(not self.rest(), "length: bytes left over")

    def u8(self) -> int:
        return self.take(1)[0]

    def uint(self) -> int:
        byte = self.u8()
        return byte & 0x7F | (self.uint() << 7 if byte & 0x80 else 0)

    def signed(self) -> int:
        number = self.uint()
        return -(number + 1) // 2 if number & 1 else number // 2

    def blob(self) -> bytes:
        return self.take(self.uint())

    def option(self, item: Callable[[], T]) -> T | None:
        return item() if self.u8() else None

    def items(self, item: Callable[[], T]) -> list[T]:
        return [item() for _ in range(self.uint())]

    def fields(self) -> dict[int, bytes]:
        found: dict[int, bytes] = {}
        while self.at < len(self.data):
            field = self.uint()
            require(all(field > earlier for earlier in found), "order of fields")
            found[field] = self.blob()
        return found

    def versions(self) -> list[tuple[bytes, int]]:
        return self.items(lambda: (self.take(4), self.uint()))


class Statement:
    def __init__(self, frames: list[bytes], kind: int) -> None:
        pieces: list[bytes] = []
        for frame in map(Reader, frames):
            while frame.at < len(frame.data):
                require(frame.u8() == (0x04 if pieces else 0x03), "part")
                pieces.append(frame.blob())
        self.head = pieces[0]
        head = Reader(self.head[4:])
        tag, self.signer, self.signature = head.u8(), head.u8(), head.take(64)
        require(tag & ~8 == 32 + kind, "tag")
        link, body = head.take(16 if tag & 8 else 0), head.rest()
        self.signed = bytes([tag, self.signer]) + link + body
        for piece in map(Reader, pieces[1:]):
            require(link == h(b"driftcast piece\0" + piece.data, 16), "link")
            link = piece.take(16 if piece.u8() else 0)
            body += piece.rest()
        require(not link, "number of pieces")
        self.body = Reader(body)

    def verify(self, fleet: bytes, keys: list[bytes], stamp_bits: int) -> None:
        stamp = h(h(self.head[4:]) + self.head[:4])
        require(int.from_bytes(stamp, "big") >> 256 - stamp_bits == 0, "stamp")
        message = b"driftcast statement\0" + fleet + self.signed
        Ed25519PublicKey.from_public_bytes(keys[self.signer]).verify(self.signature, message)


class Root:
    """A fleet's first root."""

    def __init__(self, statement: Statement) -> None:
        body = statement.body
        self.epoch, self.issued, threshold = body.uint(), body.uint(), body.u8()
        root_keys = body.items(lambda: body.take(32))
        self.release_keys = body.items(lambda: (body.take(32), body.items(body.blob)))
        self.heartbeat_key, self.stamp_bits = body.take(32), body.u8()
        terms = body.data[: body.at]
        self.fleet = h(b"driftcast fleet\0" + terms, 16)
        endorsements = body.items(lambda: (body.take(32), body.take(64)))
        body.end()
        for key, signature in endorsements:
            Ed25519PublicKey.from_public_bytes(key).verify(signature, b"driftcast root 1\0" + self.fleet + terms)
        require(self.epoch == 1 and len({key for key, _ in endorsements} & set(root_keys)) >= threshold >= 1, "root")
        statement.verify(self.fleet, root_keys, self.stamp_bits)


@dataclass
class Payload:
    length: int
    symbol_size: int
    digest: bytes
    root: bytes
    codec: int = 1

    def __post_init__(self) -> None:
        signed = bytes([self.codec]) + uint(self.length) + uint(self.symbol_size) + self.digest + self.root
        self.id = h(b"driftcast payload id\0" + signed, 12)
        symbols = max(1, -(-self.length // self.symbol_size))
        blocks = -(-symbols // 1024)
        self.source_symbols = -(-symbols // blocks)
        self.block_height = max(8, (16 * self.source_symbols - 1).bit_length())
        self.block_height = min(self.block_height, 12) if self.codec == 2 else self.block_height
        self.depth = self.block_height + (blocks - 1).bit_length()

    @classmethod
    def read(cls, body: Reader) -> "Payload":
        codec = body.u8()
        require(codec in (1, 2), "codec")
        return cls(body.uint(), body.uint(), body.take(12), body.take(12), codec)

    def linear_leaf(self, data: bytes, leaf: int) -> bytes:
        """A leaf of codec 2."""
        seed, size = b"driftcast coefficients\0" + self.digest + leaf.to_bytes(4, "little"), self.symbol_size
        drawn = b"".join(h(seed + bytes([counter])) for counter in range(32))
        total = bytearray(size)
        for at, byte in enumerate(data.rjust(self.source_symbols * size, b"\0")):
            total[at % size] ^= times(max(1, drawn[at // size]), byte)
        return bytes(total)

    def is_of(self, data: bytes) -> bool:
        return self.digest == h(b"driftcast payload\0" + self.symbol_size.to_bytes(2, "little") + h(data), 12)

    def node(self, height: int, index: int, content: bytes) -> bytes:
        return h(self.digest + ((1 << self.depth - height) + index).to_bytes(4, "little") + content, 12)

    def climb(self, first: int, symbols: list[bytes], proof: Reader) -> bytes:
        """The root that a span of leaves and its proof lead to."""
        row = [self.node(0, first + at, symbol) for at, symbol in enumerate(symbols)]
        for height in range(1, self.depth + 1):
            row = [proof.take(12), *row] if first % 2 else row
            row = [*row, proof.take(12)] if len(row) % 2 else row
            first //= 2
            row = [self.node(height, first + at, row[2 * at] + row[2 * at + 1]) for at in range(len(row) // 2)]
        proof.end()
        return row[0]


class Release:
    def __init__(self, statement: Statement, root: Root, bundle: bytes = BUNDLE) -> None:
        statement.verify(root.fleet, [key for key, _ in root.release_keys], root.stamp_bits)
        body = statement.body
        self.version, back, name = body.uint(), body.option(body.uint), body.blob()
        issued, length, digest = self.version % 2**40 - body.signed(), body.uint(), body.take(32)
        position, self.checkpoint = body.uint(), Payload.read(body)
        log_start, self.segments = body.uint(), body.items(lambda: Payload.read(body))
        self.fields = body.fields()
        self.urgent = None if back is None else self.version - back
        self.class_id = h(b"driftcast class\0" + name, 4)
        allowed = root.release_keys[statement.signer][1]
        require(self.version >> 40 == root.epoch and (not allowed or name in allowed), "signer")
        require((name, length, digest) == (b"policy", len(bundle), h(bundle)), "bundle")
        require(issued > root.issued and position == log_start, "release")
        # Form 0 of docs/patch-format.md.
        require(self.checkpoint.is_of(b"\0" + bundle), "checkpoint")


def times(a: int, b: int) -> int:
    """A product in GF(256), modulo x^8 + x^4 + x^3 + x^2 + 1."""
    product = 0
    for bit in range(8):
        product ^= a * (b >> bit & 1)
        a = a << 1 ^ 0x11D * (a >> 7)
    return product


def check_stream(release: Release, crown: bytes) -> None:
    (stream,), data = release.segments, bytes(i % 251 for i in range(1000))
    fields = {16: b"\3" + data[-3:], 17: b"", 18: uint(300), 19: b"\1" + uint(400) + uint(5000)}
    require(release.fields == fields and stream.codec == 2 and stream.is_of(data), "delivery")
    root = stream.climb(0, [stream.linear_leaf(data, leaf) for leaf in range(256)], Reader(b""))
    require(root == stream.root == crown, "tree of the stream")


def check_rollout(release: Release, stream: Statement) -> None:
    """The staged bundle has the delivery of the stream's release."""
    field, data = Reader(release.fields[66]), bytes(i % 251 for i in range(1000))
    terms = field.uint(), field.items(field.blob), field.option(field.uint)
    require(terms == (500, [b"depot"], 180_000_000_000) and release.urgent != release.version, "terms of the rollout")
    require((field.uint(), field.take(32)) == (len(data), h(data)), "staged bundle")
    require(field.blob() == stream.body.data.split(h(BUNDLE))[1], "staged delivery")
    field.end()


def check_shards(frames: list[bytes], statement: Statement, release: Release) -> None:
    """The capsule has the last 100 bytes of the stream but for the statement's tail, and the statement abridged."""
    body, (stream,) = statement.body.data, release.segments
    lead, rest = body.split(b"\6policy")
    bundle, last_segment = rest[: rest.index(h(BUNDLE)) + 32], rest[rest.index(b"\2" + uint(1000) + uint(168)) :]
    packed = b"\1" + statement.head[:4] + bytes([statement.signer]) + statement.signature + lead + bundle + last_segment
    capsule = bytes(i % 251 for i in range(900, 997)) + packed + len(packed).to_bytes(2, "little")
    start, name = stream.length - release.checkpoint.length + 5000 - 100, None
    for point, frame in enumerate(map(Reader, frames), 2):
        symbol = bytearray(100)
        for at, byte in enumerate(capsule, -len(capsule)):
            symbol[at % 100] = times(symbol[at % 100], point) ^ byte
        require(frame.u8() == 0x06, "part")
        shard, sizes = frame.blob(), start.to_bytes(2, "little") + (2**14 + len(capsule)).to_bytes(2, "little")
        require(shard == release.class_id[:1] + sizes + bytes([point]) + (name or shard[6:12]) + symbol, "shard")
        name = h(b"driftcast shard\0" + shard, 6)


def check_heartbeat(statement: Statement, root: Root, release: Release) -> None:
    statement.verify(root.fleet, [root.heartbeat_key], root.stamp_bits)
    body = statement.body
    counter, time = body.uint(), body.uint()
    require(counter >> 40 == root.epoch and time > root.issued, "heartbeat")
    listings = body.items(lambda: (body.take(4), counter - body.signed(), body.take(8)))
    require(listings == [(release.class_id, release.version, h(BUNDLE, 8))], "listings")
    require(body.fields() == {4: bytes([1, 1])}, "the listed release is itself urgent")


def check_symbol(frame: Reader, payload: Payload) -> None:
    require((frame.u8(), frame.take(2), frame.uint()) == (0x40 + payload.depth, payload.id[:2], 5), "symbol header")
    proof, symbol = Reader(frame.take(12 * payload.depth)), frame.rest()
    require(len(symbol) == payload.symbol_size and payload.climb(5, [symbol], proof) == payload.root, "proof")


def check_beacon(frame: Reader, root: Root, release: Release) -> None:
    require(frame.u8() == 0x01, "part")
    advert = Reader(frame.take(frame.uint()))
    _nonce, digest = advert.take(2), advert.take(4)
    require((advert.uint(), advert.uint(), advert.u8()) == (root.epoch, 0, 0), "epoch or heartbeat")
    require((advert.u8(), advert.option(lambda: advert.take(4)), advert.u8(), advert.uint()) == (1, None, 0, 0), "page")
    start = advert.at
    require(advert.versions() == [(release.class_id, release.version)], "inventory")
    require(digest == h(advert.data[start : advert.at], 4), "digest")
    require(advert.items(lambda: (advert.take(4), advert.uint(), advert.uint())) == [(release.class_id, 0, 0)], "lack")
    advert.end()
    require(frame.u8() == 0x02, "part")
    request, payload = Reader(frame.take(frame.uint())), release.checkpoint
    require((request.take(4), request.uint()) == (payload.id[:4], 2), "tag or priority")
    require((request.items(request.u8), request.u8(), request.u8() > 0) == ([], 1, True), "senders")
    first_block, needs = request.uint(), request.items(request.uint)
    require(first_block == 0 and len(needs) == 1 and needs[0] >= payload.source_symbols, "needs")
    require((request.take(8), request.uint(), request.uint()) == (bytes(8), 0, 0), "map")
    require(request.uint() == 0, "stretches")
    request.end()
    frame.end()


def check_counting(name: str, vector: bytes) -> None:
    length, symbol_size = (int(word) for word in name.split() if word.isdigit())
    payload = Payload(length, symbol_size, vector[:12], vector[12:24])
    require(payload.is_of(bytes(i % 251 for i in range(length))), f"digest of {length} bytes")
    if length == 0:
        # The code is linear, so every symbol of a block of zeros is zeros. The one subtree's root is the crown.
        root = payload.climb(0, [bytes(symbol_size)] * 256, Reader(b""))
        require(root + h(root, 8) == vector[12:], "tree of the empty payload")


def main(path: str) -> None:
    vectors: dict[str, list[bytes]] = defaultdict(list)
    for line in Path(path).read_text().splitlines():
        name, _, digits = line.partition(": ")
        vectors[name].append(bytes.fromhex(digits))
    root = Root(Statement(vectors.pop("root frame"), ROOT))
    require([root.fleet] == vectors.pop("fleet id"), "fleet id")
    release = Release(Statement(vectors.pop("release frame"), RELEASE), root)
    require((release.urgent, release.fields, release.segments) == (release.version, {}, []), "urgency or fields")
    repeat = Release(Statement(vectors.pop("repeat frame"), RELEASE), root)
    require((repeat.urgent, repeat.fields) == (release.version, {1: uint(release.version)}), "repeat")
    retirement = Release(Statement(vectors.pop("retirement frame"), RELEASE), root, b"")
    require(retirement.fields == {3: b""} and retirement.version > repeat.version > release.version, "retirement")
    statement = Statement(vectors.pop("stream frame"), RELEASE)
    stream = Release(statement, root)
    check_stream(stream, *vectors.pop("stream crown"))
    check_shards(vectors.pop("shard frame"), statement, stream)
    check_rollout(Release(Statement(vectors.pop("rollout frame"), RELEASE), root), statement)
    check_heartbeat(Statement(vectors.pop("heartbeat frame"), HEARTBEAT), root, release)
    check_symbol(Reader(*vectors.pop("symbol frame, leaf 5")), release.checkpoint)
    check_beacon(Reader(*vectors.pop("advert and request")), root, release)
    for name, (vector,) in vectors.items():
        check_counting(name, vector)
    print("the vectors agree with docs/protocol.md")


if __name__ == "__main__":
    main(*sys.argv[1:])
