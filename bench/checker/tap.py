"""Reads the releases in the issuer's frames by docs/protocol.md, so that what was signed is known without asking it."""

from check_vectors import RELEASE, Reader, h

from .record import Recorder

HEAD, PIECE = 3, 4
NONCE_BYTES, SIGNED_AT = 4, 70
HAS_LINK = 8


def statement_parts(frame: bytes) -> list[tuple[int, bytes]]:
    """A daemon puts these first in a frame."""
    reader, parts = Reader(frame), []
    while reader.at < len(frame) and frame[reader.at] in (HEAD, PIECE):
        parts.append((reader.u8(), reader.blob()))
    return parts


class Tap:
    def __init__(self) -> None:
        self.heads: dict[bytes, float] = {}
        self.pieces: dict[bytes, bytes] = {}

    def hear(self, frame: bytes, now: float) -> None:
        for kind, part in statement_parts(frame):
            if kind == HEAD:
                self.heads.setdefault(part, now)
            else:
                self.pieces[h(b"driftcast piece\0" + part, 16)] = part

    def body(self, head: bytes) -> bytes | None:
        """`None` if the issuer was stopped before it had sent every piece."""
        reader = Reader(head[SIGNED_AT:])
        link, body = reader.take(16 if head[NONCE_BYTES] & HAS_LINK else 0), reader.rest()
        while link:
            if link not in self.pieces:
                return None
            reader = Reader(self.pieces[link])
            link = reader.take(16 if reader.u8() else 0)
            body += reader.rest()
        return body

    def write(self, record: Recorder) -> None:
        record.add("statements", count=len(self.heads))
        for head, heard in self.heads.items():
            if head[NONCE_BYTES] & 7 != RELEASE or not (body := self.body(head)):
                continue
            reader = Reader(body)
            version, _, name, early = reader.uint(), reader.option(reader.uint), reader.blob(), reader.signed()
            _, sha256 = reader.uint(), reader.take(32)
            issued = (version % (1 << 40) - early) / 100
            fields = {"cls": name.decode(), "version": version, "sha": sha256.hex(), "issued": issued}
            record.add("signed", heard, t1=heard, body=h(body).hex(), **fields)
