"""A mirror that two gateways write, the web server that hands it out, and the faults of both."""

import random
import re
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from check_vectors import Reader

from .air import LOOPBACK, Air
from .disk import Disk
from .machine import Site

MAGIC = b"driftcast head\n"
# The ways in which the server can be wrong while the files are right.
STALE, LAGGING, HALVED, CUT_SHORT, CHANGED = "stale_cache", "head_before_files", "half_copied", "cut_short", "changed_byte"


def releases_in(head: bytes) -> list[tuple[str, int, str]]:
    """Each entry's class id, version and statement's file, by docs/transports.md. A torn head raises an error."""
    reader = Reader(head)

    def entry() -> tuple[str, int, str]:
        cls, version, _, mark, _ = reader.take(4), reader.uint(), reader.option(reader.uint), reader.take(4), reader.uint()
        return cls.hex(), version, f"statements/{mark.hex()}-{version}"

    reader.take(len(MAGIC) + 1 + 8)
    reader.items(partial(reader.take, 4))
    releases = reader.items(entry)
    reader.option(partial(reader.items, reader.blob))
    return releases


class Mirror:
    def __init__(self, site: Site, air: Air, rng: random.Random) -> None:
        self.record, self.air, self.rng = site.record, air, rng
        self.disk = Disk(site.folder / "mirror" / "disk", 256)
        self.root = self.disk.root / "fleet"
        self.server = ThreadingHTTPServer((LOOPBACK, 0), partial(Reply, self))
        self.flaw, self.flawed_at = "", 0.0
        # Earlier contents of the two files that change, and those that a stale cache has.
        self.past: list[dict[str, bytes]] = []
        self.cached: dict[str, bytes] = {}
        # The version of a root for each time that it was deleted, until it is seen again.
        self.lost_roots: list[int] = []

    def link(self, truck: str) -> str:
        """The path tells the server which truck asks, so that one can be cut off."""
        return f"http://{LOOPBACK}:{self.server.server_port}/{truck}?poll=2s"

    def served(self, path: str) -> bytes:
        if self.flaw == STALE and path in self.cached:
            return self.cached[path]
        if self.flaw == LAGGING and "/" in path and (self.root / path).stat().st_ctime > self.flawed_at:
            raise FileNotFoundError(path)
        content = bytearray((self.root / path).read_bytes())
        if self.flaw == CHANGED and content:
            content[self.rng.randrange(len(content))] ^= 1 << self.rng.randrange(8)
        return bytes(content[: len(content) // 2] if self.flaw == HALVED else content)

    def watch(self, stop: threading.Event) -> None:
        seen = None
        while not stop.wait(0.02):
            began = time.time()
            for version in [one for one in self.lost_roots if any(self.root.glob(f"statements/*-{one}"))]:
                self.lost_roots.remove(version)
                self.record.add("root-back", began, version=version)
            with suppress(FileNotFoundError):
                if seen != (seen := (self.root / "head").read_bytes()):
                    self.note_head(began, seen)

    def note_head(self, began: float, head: bytes) -> None:
        try:
            releases = releases_in(head)
        except ValueError:
            self.record.add("head", began, versions=None, missing=[])
            return
        missing = [version for _, version, path in releases if not (self.root / path).exists()]
        versions = {cls: version for cls, version, _ in sorted(releases)}
        self.record.add("head", began, versions=versions, missing=missing, epoch=1 + head[len(MAGIC) + 1 + 8])

    def deal(self, stop: threading.Event) -> None:
        deck: dict[str, Callable[[], None]] = {flaw: partial(self.misserve, flaw) for flaw in (STALE, LAGGING, HALVED, CUT_SHORT, CHANGED)}
        deck |= {fault.__name__: fault for fault in (self.old_head, self.half_written, self.lost_files, self.full_mirror)}
        hand: list[str] = []
        while not stop.wait(self.rng.uniform(0, 3)):
            with suppress(FileNotFoundError):
                self.past.append({name: (self.root / name).read_bytes() for name in ("head", "heartbeats")})
            if self.past:
                hand = hand or self.rng.sample(list(deck), len(deck))
                began, name = time.time(), hand.pop()
                deck[name]()
                self.record.add("fault", began, node="mirror", name=name)

    def linger(self) -> None:
        time.sleep(self.rng.uniform(2, 7))

    def misserve(self, flaw: str) -> None:
        self.flaw, self.flawed_at, self.cached = flaw, time.time(), self.rng.choice(self.past)
        self.linger()
        self.flaw = ""

    def overwrite(self, contents: dict[str, bytes]) -> None:
        began = time.time()
        for name, content in contents.items():
            (self.root / name).write_bytes(content)
        self.record.add("head-replaced", began)

    def old_head(self) -> None:
        self.overwrite(self.rng.choice(self.past))

    def some_files(self) -> list[Path]:
        files = sorted(self.root.glob("*/[0-9a-f]*"))
        return self.rng.sample(files, len(files) // 3)

    def remove(self, files: list[Path], began: float) -> None:
        for file in files:
            file.unlink(missing_ok=True)
        versions = [int(file.name.split("-")[1]) for file in files if file.parent.name == "statements"]
        self.record.add("statements-lost", began, versions=versions)
        self.lost_roots += [version for version in versions if version % 2**40 == 0]

    def lost_files(self) -> None:
        self.remove(self.some_files(), time.time())

    def half_written(self) -> None:
        """A copy in place breaks off. The operator then deletes what it spoiled, as docs/https.md says."""
        began, files = time.time(), self.some_files()
        contents = {str(file.relative_to(self.root)): file.read_bytes() for file in files} | self.past[-1]
        self.overwrite({name: content[: len(content) // 2] for name, content in contents.items()})
        self.linger()
        self.remove(files, began)

    def full_mirror(self) -> None:
        self.disk.fill(self.rng.choice([0, 8192, 200_000]))
        self.linger()
        self.disk.empty()


class Reply(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def __init__(self, mirror: Mirror, *connection: Any) -> None:
        self.mirror = mirror
        # A truck may be killed in the middle of a request.
        with suppress(ConnectionError):
            super().__init__(*connection)

    def do_GET(self) -> None:
        _, truck, path = self.path.partition("?")[0].split("/", 2)
        if truck in self.mirror.air.cut:
            raise ConnectionAbortedError
        try:
            body = whole = self.mirror.served(path)
        except FileNotFoundError:
            self.send_error(404)
            return
        if asked := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "")):
            first = int(asked[1])
            if not (body := whole[first : int(asked[2] or len(whole)) + 1]):
                self.send_error(416)
                return
            self.send_response(206)
            self.send_header("Content-Range", f"bytes {first}-{first + len(body) - 1}/{len(whole)}")
        else:
            self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.close_connection = self.mirror.flaw == CUT_SHORT
        self.wfile.write(body[: len(body) // 2] if self.close_connection else body)

    def log_message(self, *_: Any) -> None:
        """The record has what matters."""
