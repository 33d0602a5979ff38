"""Reads the releases in the issuer's frames by docs/protocol.md, so that what was signed is known without asking it."""

import time

from check_vectors import RELEASE, Reader, h, uint

from .record import AIR, STAGED_STEP, Event, Recorder

HEAD, PIECE = 3, 4
NONCE_BYTES, SIGNED_AT = 4, 70
HAS_LINK = 8
REPEATS, RESTATES, ROLLOUT = 1, 4, 66


def statement_parts(frame: bytes) -> list[tuple[int, bytes]]:
    """A daemon puts these first in a frame."""
    reader, parts = Reader(frame), []
    while reader.at < len(frame) and frame[reader.at] in (HEAD, PIECE):
        parts.append((reader.u8(), reader.blob()))
    return parts


def fields_after_delivery(reader: Reader) -> dict[int, bytes]:
    def skip_payload() -> None:
        reader.u8(), reader.uint(), reader.uint(), reader.take(24)

    reader.uint()
    skip_payload()
    reader.uint()
    reader.items(skip_payload)
    return reader.fields()


def releases_in(body: bytes, has_fields: bool) -> list[Event]:
    reader = Reader(body)
    version, back, name, early = reader.uint(), reader.option(reader.uint), reader.blob(), reader.signed()
    _, sha256 = reader.uint(), reader.take(32)
    issued, urgent = (version % (1 << 40) - early) / 100, 0 if back is None else version - back
    general: Event = {"cls": name.decode(), "version": version, "sha": sha256.hex(), "issued": issued, "urgent": urgent}
    extra = fields_after_delivery(reader) if has_fields else {}
    for key, field in (("decision", REPEATS), ("restates", RESTATES)):
        general[key] = Reader(extra[field]).uint() if field in extra else version
    if ROLLOUT not in extra:
        return [general]
    reader = Reader(extra[ROLLOUT])
    share, groups, date = reader.uint(), reader.items(reader.blob), reader.option(reader.uint)
    terms = {"share": share, "groups": [group.decode() for group in groups], "date": (date or 0) / 100}
    _, sha256 = reader.uint(), reader.take(32)
    stepped = {key: general[key] + STAGED_STEP for key in ("version", "decision", "restates")}
    return [general, general | stepped | {"sha": sha256.hex(), "terms": terms}]


class Tap:
    def __init__(self) -> None:
        self.heads: dict[bytes, float] = {}
        self.pieces: dict[bytes, bytes] = {}
        self.read: dict[bytes, list[Event]] = {}
        # When each device was first heard to send each head.
        self.relayed: dict[tuple[str, bytes], float] = {}

    def hear(self, frame: bytes, now: float) -> None:
        for kind, part in statement_parts(frame):
            if kind == HEAD:
                self.heads.setdefault(part, now)
            else:
                self.pieces[h(b"driftcast piece\0" + part, 16)] = part

    def hear_device(self, name: str, frame: bytes) -> None:
        for kind, part in statement_parts(frame):
            if kind == HEAD:
                self.relayed.setdefault((name, part), time.time())

    def statement(self, head: bytes) -> tuple[bytes, str] | None:
        """Its body, and the hash of its file. `None` if the issuer was stopped before it had sent every piece."""
        reader, pieces = Reader(head[SIGNED_AT:]), [head]
        link, body = reader.take(16 if head[NONCE_BYTES] & HAS_LINK else 0), reader.rest()
        while link:
            if link not in self.pieces:
                return None
            pieces.append(self.pieces[link])
            reader = Reader(pieces[-1])
            link = reader.take(16 if reader.u8() else 0)
            body += reader.rest()
        return body, h(uint(len(pieces)) + b"".join(uint(len(piece)) + piece for piece in pieces)).hex()

    def releases(self, head: bytes) -> list[Event]:
        """None until a release's statement is whole, and two if it has a rollout."""
        if head not in self.read and head[NONCE_BYTES] & 7 == RELEASE and (statement := self.statement(head)):
            body, file = statement
            # Format 1 has no fields.
            self.read[head] = [one | {"body": h(body).hex(), "statement": file} for one in releases_in(body, head[NONCE_BYTES] >> 4 > 1)]
        return self.read.get(head, [])

    def staged_releases(self) -> list[Event]:
        return [staged for head in list(self.heads) for staged in self.releases(head)[1:]]

    def write(self, record: Recorder) -> None:
        record.add("statements", count=len(self.heads))
        for head, heard in self.heads.items():
            for release in self.releases(head):
                record.add("signed", heard, t1=heard, **release)
        for (node, head), heard in self.relayed.items():
            if head in self.read:
                record.add("held", heard, t1=heard, node=node, via=AIR, statement=self.read[head][0]["statement"])
