"""Reads the releases in the issuer's frames by docs/protocol.md, so that what was signed is known without asking it."""

import time

from check_vectors import RELEASE, Reader, h, uint

from .record import AIR, Recorder

HEAD, PIECE = 3, 4
NONCE_BYTES, SIGNED_AT = 4, 70
HAS_LINK = 8
REPEATS, RESTATES = 1, 4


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


class Tap:
    def __init__(self) -> None:
        self.heads: dict[bytes, float] = {}
        self.pieces: dict[bytes, bytes] = {}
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

    def write(self, record: Recorder) -> None:
        record.add("statements", count=len(self.heads))
        files = {}
        for head, heard in self.heads.items():
            if head[NONCE_BYTES] & 7 != RELEASE or not (statement := self.statement(head)):
                continue
            body, files[head] = statement
            reader = Reader(body)
            version, back, name, early = reader.uint(), reader.option(reader.uint), reader.blob(), reader.signed()
            _, sha256 = reader.uint(), reader.take(32)
            issued, urgent = (version % (1 << 40) - early) / 100, 0 if back is None else version - back
            fields = {"cls": name.decode(), "version": version, "sha": sha256.hex(), "issued": issued, "urgent": urgent}
            # Format 1 has no fields.
            extra = fields_after_delivery(reader) if head[NONCE_BYTES] >> 4 > 1 else {}
            for key, field in (("decision", REPEATS), ("restates", RESTATES)):
                fields[key] = Reader(extra[field]).uint() if field in extra else version
            record.add("signed", heard, t1=heard, body=h(body).hex(), statement=files[head], **fields)
        for (node, head), heard in self.relayed.items():
            if head in files:
                record.add("held", heard, t1=heard, node=node, via=AIR, statement=files[head])
