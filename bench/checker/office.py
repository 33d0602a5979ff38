"""The issuer's machine, and the publishers that use it."""

import hashlib
import json
import os
import random
import shutil
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .air import STAMP_BITS
from .machine import Machine, Site
from .record import ISSUER, STANDBY, Event

# From the two refusals that a sound issuer may give.
IN_DOUBT, OVERTAKEN = "--unheard", "began later"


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

    def publish(self, cls: str, rng: random.Random, urgent: bool = False) -> None:
        """Does as docs/keys.md says if the issuer is in doubt: waits a moment for it to hear the fleet, and goes on."""
        bundle, flags = self.next_bundle(cls, rng), ["--urgent"] * (urgent or rng.random() < STREAMS[cls].urgent_share)
        with tempfile.NamedTemporaryFile(dir=self.folder) as file:
            file.write(bundle)
            file.flush()
            for unheard in ([], [], ["--unheard"]):
                publish = self.submit(cls, bundle, Path(file.name), [*flags, *unheard])
                if IN_DOUBT not in publish["error"]:
                    break
                time.sleep(1)
            self.record.add("publish", publish.pop("t0"), **publish)

    def submit(self, cls: str, bundle: bytes, file: Path, flags: list[str]) -> Event:
        with self.in_use():
            began = time.time()
            done = self.run("issuer", "publish", self.data, cls, file, "--json", "--allow-shrink", *flags)
        reply = json.loads(done.stdout) if done.returncode == 0 else {}
        sent = {"t0": began, "t1": time.time(), "cls": cls, "sha": hashlib.sha256(bundle).hexdigest(), "flags": flags}
        answer = {"version": reply.get("version"), "replied_sha": reply.get("sha256"), "error": done.stderr[-500:]}
        return sent | answer | {"code": done.returncode}

    def overlap(self, cls: str, rng: random.Random) -> None:
        """A publication waits for its bundle on a pipe, and so has surely begun before an urgent one that overtakes it."""
        bundle, pipe = self.next_bundle(cls, rng), self.folder / "pipe"
        os.mkfifo(pipe)
        with ThreadPoolExecutor() as pool:
            slow, feed = pool.submit(self.submit, cls, bundle, pipe, []), None
            while feed is None and not slow.done():
                with suppress(OSError):
                    feed = os.open(pipe, os.O_WRONLY | os.O_NONBLOCK)
                time.sleep(0.01)
            begun_by = time.time()
            if feed is not None:
                self.publish(cls, rng, urgent=True)
                os.set_blocking(feed, True)
                with suppress(BrokenPipeError), open(feed, "wb") as file:
                    file.write(bundle)
            publish = slow.result()
        pipe.unlink()
        self.record.add("publish", publish.pop("t0"), begun_by=begun_by, **publish)

    def rebuild(self) -> None:
        """From the keys and the trust file alone. The machine must be switched off."""
        with tempfile.TemporaryDirectory(dir=self.folder) as kept:
            shutil.copy(self.data / "trust.json", kept)
            root = json.loads((self.data / "trust.json").read_text())["roots"][-1]
            listed = [key for key in self.data.glob("keys/*.key") if key.stem.split("-")[1] in root]
            keys = [f"--key={shutil.copy(key, kept)}" for key in listed]
            for folder in (self.data, self.floor):
                shutil.rmtree(folder, ignore_errors=True)
            self.must("issuer", "join", self.data, "--floor", self.floor, "--trust", Path(kept, "trust.json"), *keys)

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


class Standby(Machine):
    """Runs a copy of the issuer's files, beside the issuer."""

    def __init__(self, site: Site, links: list[str]) -> None:
        super().__init__(site, STANDBY)
        self.arguments = ["issuer", "run", self.data, *(f"--link={link}" for link in links)]

    def copy(self, office: Office) -> None:
        """The office must be switched off."""
        with self.switched_off(lose_power=False):
            for original, copy in ((office.data, self.data), (office.floor, self.floor)):
                shutil.rmtree(copy, ignore_errors=True)
                shutil.copytree(original, copy, ignore=shutil.ignore_patterns("*.sock"))
            settings = self.data / "settings.json"
            settings.write_text(settings.read_text().replace(str(office.floor), str(self.floor)))
        self.start()
