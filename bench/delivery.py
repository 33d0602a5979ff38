"""Times real programs from the start of `issuer publish` until a device has the bundle active.

Run it as root. Each kind of file is published whole, and then with three small urgent edits, of which the median counts.
The rows `publish` are the command's own part, as the median over the links. Every active file is compared with its original.
"""

import argparse
import base64
import contextlib
import gzip
import io
import itertools
import json
import random
import statistics
import string
import subprocess
import tarfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

from loopback import CACHE, ORIGIN, Site, enter_own_network, run, wait_until

SIZES = {"20 kB": 20_000, "8 MB": 8_000_000}
EDITS, RECORDS_PER_EDIT, RECORDS_PER_MEMBER = 3, 5, 2_000
GROUP = "--link=multicast://239.255.74.1:7400?interface=lo&rate={rate}"
# These are the options of the issuer's daemon and of the device's. A parcel needs neither.
LINKS = {
    "udp": ("--link=udp://127.0.0.1:7400", "--link=udp://127.0.0.1:0?peer=127.0.0.1:7400"),
    "multicast": (GROUP, GROUP),
    "https": (f"--serve=127.0.0.1:{ORIGIN}", f"--link=https://127.0.0.1:{CACHE}/fleet?ca=ca.pem"),
    "parcel": (),
}
TRUST = "--trust=issuer/trust.json"


def sentences(rng: random.Random) -> Iterator[bytes]:
    """Made-up words, each as common as Zipf's law has it."""
    words = ["".join(rng.choices(string.ascii_lowercase, k=rng.randint(2, 10))) for _ in range(20_000)]
    weights = list(itertools.accumulate(1 / rank for rank in range(1, len(words) + 1)))
    while True:
        yield (" ".join(rng.choices(words, cum_weights=weights, k=rng.randint(4, 20))).capitalize() + ".\n").encode()


def permits(rng: random.Random) -> Iterator[bytes]:
    for note in sentences(rng):
        permit = {"id": rng.randbytes(12).hex(), "zones": rng.sample(range(500), 3), "night": rng.random() < 0.2}
        yield json.dumps(permit | {"note": note[:40].decode().strip()}).encode()


def random_lines(rng: random.Random) -> Iterator[bytes]:
    """Each fills one line of base64."""
    while True:
        yield rng.randbytes(57)


def as_json(records: list[bytes]) -> bytes:
    return b'{"permits": [\n' + b",\n".join(records) + b"\n]}\n"


def as_tar_gz(records: list[bytes]) -> bytes:
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as tar:
        for first in range(0, len(records), RECORDS_PER_MEMBER):
            content, member = (
                as_json(records[first : first + RECORDS_PER_MEMBER]),
                tarfile.TarInfo(f"r{first}/data.json"),
            )
            member.size = len(content)
            tar.addfile(member, io.BytesIO(content))
    return gzip.compress(archive.getvalue(), 6, mtime=0)


class Kind(NamedTuple):
    records: Callable[[random.Random], Iterator[bytes]]
    pack: Callable[[list[bytes]], bytes]


KINDS = {
    "text": Kind(sentences, b"".join),
    "json": Kind(permits, as_json),
    "tar.gz": Kind(permits, as_tar_gz),
    "base64": Kind(random_lines, lambda records: base64.encodebytes(b"".join(records))),
    "noise": Kind(random_lines, b"".join),
}


def history(name: str, size: int, seed: int) -> list[bytes]:
    """A file of about `size` bytes, and its edits, each of which replaces a few records."""
    rng, kind = random.Random(f"{seed} {name} {size}"), KINDS[name]
    source = kind.records(rng)
    sample = list(itertools.islice(source, size // 200))
    records = list(itertools.islice(source, len(sample) * size // len(kind.pack(sample))))
    versions = [kind.pack(records)]
    for _ in range(EDITS):
        for place in rng.sample(range(len(records)), RECORDS_PER_EDIT):
            records[place] = next(source)
        versions.append(kind.pack(records))
    return versions


class Times(NamedTuple):
    published_ms: float
    active_ms: float


class Pair(Site):
    """A new issuer and a new device, with one link between them."""

    def __init__(self, stack: contextlib.ExitStack, program: Path, link: str, rate: str) -> None:
        super().__init__(stack)
        self.program, self.link = program, link
        run(program, "issuer", "init", "issuer")
        run(program, "device", "init", "device", TRUST)
        if link == "https":
            self.start_nginx()
        for words, option in zip(("issuer run issuer", f"device run device {TRUST}"), LINKS[link], strict=False):
            self.start(program, *words.split(), option.format(rate=rate))
            time.sleep(0.3)
        self.deliver("greeting", b"The two have met before anything is timed.")

    def deliver(self, name: str, bundle: bytes, *flags: str) -> Times:
        active = Path("device/active", name)

        def identity() -> tuple[int, int] | None:
            return ((found := active.stat()).st_ino, found.st_mtime_ns) if active.exists() else None

        Path("bundle").write_bytes(bundle)
        # The last delivery's work ends meanwhile, and the daemons' timers are met at a random point.
        time.sleep(random.uniform(1, 1.5) if LINKS[self.link] else 0)
        former, began = identity(), time.monotonic()
        publish = (self.program, "issuer", "publish", "issuer", name, "bundle", *flags)
        try:
            run(*publish)
        except subprocess.CalledProcessError as refusal:
            # A random edit can reverse an earlier one. It is then confirmed as the message asks, and both tries count.
            if "the file reverses what was published urgently" not in refusal.stderr:
                raise
            run(*publish, "--if-version", refusal.stderr.split()[-1])
        published = time.monotonic()
        if self.link == "parcel":
            run(self.program, "issuer", "export", "issuer", "parcel")
            run(self.program, "device", "import", "device", "parcel")
        wait_until(lambda: identity() != former)
        arrived = time.monotonic()
        assert active.read_bytes() == bundle, "the wrong bytes became active"
        return Times(1000 * (published - began), 1000 * (arrived - began))


def measure(program: Path, link: str, rate: str, versions: list[bytes]) -> list[list[Times]]:
    """The times of the whole file, and those of its edits."""
    with contextlib.ExitStack() as stack:
        pair = Pair(stack, program, link, rate)
        return [
            [pair.deliver("policy", versions[0])],
            [pair.deliver("policy", edit, "--urgent") for edit in versions[1:]],
        ]


def show(link: str, kind: str, cells: list[list[float]]) -> None:
    print(f"{link:10}{kind:7}", *(f"{statistics.median(cell):7.0f}" for cell in cells), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda text: Path(text).resolve())
    parser.add_argument("--links", nargs="+", choices=LINKS, default=list(LINKS))
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=list(KINDS))
    parser.add_argument("--rate", default="100Mbit", help="of the multicast link")
    parser.add_argument("--seed", type=int, default=1, help="of the files")
    args = parser.parse_args()
    enter_own_network()
    with ProcessPoolExecutor() as pool:
        files = {kind: [pool.submit(history, kind, size, args.seed) for size in SIZES.values()] for kind in args.kinds}
    print(f"{'milliseconds':17}", *(f"{title:>7}" for size in SIZES for title in (size, "edit")))
    for kind, histories in files.items():
        rows = []
        for link in args.links:
            rows.append([cell for made in histories for cell in measure(args.program, link, args.rate, made.result())])
            show(link, kind, [[times.active_ms for times in cell] for cell in rows[-1]])
        show(
            "publish",
            kind,
            [[times.published_ms for cell in column for times in cell] for column in zip(*rows, strict=True)],
        )


if __name__ == "__main__":
    main()
