"""The issuer's machine, and the publishers that use it."""

import hashlib
import json
import random
import shutil
import tempfile
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .air import STAMP_BITS
from .machine import Machine, Site
from .record import ISSUER


@dataclass(frozen=True)
class Stream:
    size_bytes: int
    edit_bytes: int
    gap_s: float
    urgent_share: float
    rewrite_share: float
    publishers: int = 1


STREAMS = {
    "revocations": Stream(50_000, 100, 1.0, 0.5, 0.02, publishers=2),
    "policy": Stream(400_000, 4_000, 2.0, 0.1, 0.1, publishers=2),
    "maps": Stream(1_500_000, 200_000, 10.0, 0.2, 0.4),
    "atlas": Stream(8_000_000, 50_000, 30.0, 0.0, 0.0),
}


def fresh(size_bytes: int, rng: random.Random) -> bytes:
    """Text that compresses to about a half."""
    return rng.randbytes(size_bytes // 2).hex().encode()


class Office(Machine):
    def __init__(self, site: Site, links: list[str]) -> None:
        super().__init__(site, ISSUER)
        self.arguments = ["issuer", "run", self.data, *(f"--link={link}" for link in links)]
        self.sources: dict[str, bytes] = {}
        self.must("issuer", "init", self.data, "--floor", self.floor, "--stamp-bits", str(STAMP_BITS))
        shutil.copy(self.data / "trust.json", site.folder)
        self.root_key = Path(shutil.move(next(self.data.glob("keys/root-*.key")), self.folder))

    def next_bundle(self, cls: str, rng: random.Random) -> bytes:
        """No two are equal, so a bundle's hash tells which publication it came from."""
        stream, old = STREAMS[cls], self.sources.get(cls)
        if old is None or rng.random() < stream.rewrite_share:
            old = fresh(stream.size_bytes, rng)
        at, removed = rng.randrange(len(old) - stream.edit_bytes), rng.randrange(stream.edit_bytes * 3 // 2)
        new = old[:at] + fresh(stream.edit_bytes, rng) + old[at + removed :]
        self.sources[cls] = new
        return new

    def publish(self, cls: str, rng: random.Random) -> None:
        bundle = self.next_bundle(cls, rng)
        urgent = ["--urgent"] if rng.random() < STREAMS[cls].urgent_share else []
        with tempfile.NamedTemporaryFile(dir=self.folder) as file, self.in_use():
            file.write(bundle)
            file.flush()
            began = time.time()
            done = self.run("issuer", "publish", self.data, cls, file.name, "--json", "--allow-shrink", *urgent)
            reply = json.loads(done.stdout) if done.returncode == 0 else {}
            fields = {"code": done.returncode, "error": done.stderr[-300:], "version": reply.get("version")}
            sha = hashlib.sha256(bundle).hexdigest()
            self.record.add("publish", began, cls=cls, sha=sha, replied_sha=reply.get("sha256"), **fields)

    def keep_publishing(self, cls: str, stop: threading.Event, rng: random.Random) -> None:
        while not stop.wait(rng.expovariate(1 / STREAMS[cls].gap_s)):
            self.publish(cls, rng)

    def note_log(self) -> None:
        began, lines = time.time(), self.must("issuer", "log", self.data, "--json").splitlines()
        entries = [[entry["class"], entry["version"], entry["sha256"]] for entry in map(json.loads, lines)]
        self.record.add("log", began, entries=entries)

    def status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.must("issuer", "status", self.data, "--json"))
        return status

    def classes_in_doubt(self) -> Iterator[str]:
        """Those that docs/keys.md tells the operator to publish again."""
        status = self.status()
        is_whole = self.run("issuer", "export", self.data, self.folder / "export").returncode == 0
        sound = [shown for shown in status["classes"] if shown["standing"] == "current"]
        names = {shown["class"] for shown in sound if shown["version"] >> 40 == status["epoch"]}
        return (cls for cls in STREAMS if cls not in names or not is_whole)
