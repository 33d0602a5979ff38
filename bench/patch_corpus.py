#!/usr/bin/env python3
"""Writes version histories of many kinds of bundle, one folder each, for measuring the differ.

    python3 bench/patch_corpus.py DIR
    cargo run --release -p driftcast-core --example patch_sizes -- DIR/*

Needs numpy and cryptography. The example needs bsdiff and zstd.
"""

import base64
import bz2
import datetime
import gzip
import io
import itertools
import json
import lzma
import random
import sqlite3
import sys
import tarfile
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
from cases import id_lists, noise
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ed25519

ROOT = Path(__file__).parent.parent
KB, MB = 10**3, 10**6
VERSIONS = 4


def history(name: str) -> list[bytes]:
    with tarfile.open(ROOT / "testdata/histories" / f"{name}.tar.xz") as archive:
        files = (archive.extractfile(name) for name in sorted(archive.getnames()) if name.endswith(".json"))
        return [file.read() for file in files if file]


def binary_lists(lists: Iterator[bytes]) -> Iterator[bytes]:
    return (bytes.fromhex(text.decode()) for text in lists)


def crls(rng: random.Random, entries: int, added: int) -> Iterator[bytes]:
    """DER revocation lists sorted by serial number, each with `added` new entries and as many gone."""
    key = ed25519.Ed25519PrivateKey.from_private_bytes(rng.randbytes(32))
    issuer = x509.Name.from_rfc4514_string("CN=Fleet CA")
    revoked: list[x509.RevokedCertificate] = []
    now = datetime.datetime(2026, 1, 1)
    while True:
        while len(revoked) < entries:
            now += datetime.timedelta(seconds=rng.randrange(600))
            revoked.append(x509.RevokedCertificateBuilder(rng.getrandbits(127), now).build())
        ordered = sorted(revoked, key=lambda entry: entry.serial_number)
        builder = x509.CertificateRevocationListBuilder(issuer, now, now + datetime.timedelta(7), [], ordered)
        yield builder.sign(key, None).public_bytes(serialization.Encoding.DER)
        del revoked[:added]


def logs(rng: random.Random, first: int, added: int) -> Iterator[bytes]:
    lines: list[str] = []
    now = datetime.datetime(2026, 1, 1)
    for count in itertools.count(first, added):
        while len(lines) < count:
            now += datetime.timedelta(seconds=rng.randrange(90))
            reason = rng.choice(["key compromise", "left the company", "card lost", "superseded"])
            lines.append(f"{now.isoformat()}Z revoke badge={rng.randrange(10**6):06} depot={rng.randrange(200)} {reason}\n")
        yield "".join(lines).encode()


def edited(rng: random.Random, text: bytes, edits: int) -> Iterator[bytes]:
    """Each version has up to five words replaced, by others from the text, at `edits` places."""
    words = text.split(b" ")
    vocabulary = [word for word in words if word.isalpha()]
    while True:
        yield b" ".join(words)
        for _ in range(edits):
            at = rng.randrange(len(words))
            words[at : at + rng.randrange(6)] = rng.choices(vocabulary, k=rng.randrange(6))


def archives(texts: Iterator[bytes]) -> Iterator[bytes]:
    """Each text as a tar of files of 100 lines, all stamped with the time of the build."""
    for version, text in enumerate(texts):
        out, lines = io.BytesIO(), text.splitlines(keepends=True)
        with tarfile.open(fileobj=out, mode="w") as archive:
            for start in range(0, len(lines), 100):
                body = b"".join(lines[start : start + 100])
                member = tarfile.TarInfo(f"policy/part{start // 100:04}.json")
                member.size, member.mtime = len(body), 1_767_225_600 + 2_171 * version
                archive.addfile(member, io.BytesIO(body))
        yield out.getvalue()


def database(rows: list[tuple[str, int]]) -> bytes:
    """A fresh export, in which each row's number is its place in the list."""
    db = sqlite3.connect(":memory:")
    db.executescript("create table t (name text, code int); create index a on t (name); create index b on t (code)")
    db.executemany("insert into t values (?, ?)", rows)
    db.commit()
    return db.serialize()


def reshaped(rng: random.Random, text: bytes) -> dict[str, Iterable[bytes]]:
    """Pairs of versions in which every record moves or changes a little, or all records look alike."""
    table = [(rng.randbytes(rng.randint(3, 7)).hex(), rng.getrandbits(20)) for _ in range(80_000)]
    alike = [b'{"id":%d,"role":"driver","allow":true},\n' % number for number in range(130_000)]
    binary = [rng.randbytes(16) for _ in range(250_000)]

    def lines(form: str, rows: list[tuple[str, int]]) -> bytes:
        return "".join(form.format(number, *row) + "\n" for number, row in enumerate(rows)).encode()

    return {
        "rows-removed": [b"".join(alike), b"".join(row for row in alike if rng.random() > 2e-4)],
        "rows-renumbered": [lines("{0},{1}", table), lines("{0},{1}", table[7:])],
        "rows-sorted": [lines("{1},{2}", table), lines("{1},{2}", sorted(table))],
        "column-added": [lines("{1},{2}", table), lines("{1},{2},allow,depot-7", table)],
        "column-removed": [lines("{1},{0},{2}", table), lines("{1},{2}", table)],
        "sqlite-rebuilt": [database(table), database(table[3:500] + table[510:])],
        "records-shuffled": [b"".join(binary), b"".join(sorted(binary))],
        "records-reversed": [b"".join(binary), b"".join(reversed(binary))],
        "flags-flipped": [b"".join(binary), b"".join(bytes([record[0] ^ 1]) + record[1:] for record in binary)],
        "text-crlf": [text, text.replace(b"\n", b"\r\n")],
        "text-minified": [text, json.dumps(json.loads(text), separators=(",", ":")).encode()],
    }


def main() -> None:
    rng, numbers = random.Random(1), np.random.default_rng(1)
    kev = history("cisa-kev")
    real: dict[str, Iterable[bytes]] = {"uefi-dbx": history("uefi-dbx"), "cisa-kev": kev}
    made: dict[str, Iterable[bytes]] = {
        "hex-400k-20": id_lists(numbers, 400 * KB, 20),
        "hex-8m-20": id_lists(numbers, 8 * MB, 20),
        "hex-1500k-200": id_lists(numbers, 1500 * KB, 200),
        "hex-8m-20000": id_lists(numbers, 8 * MB, 20_000),
        "binary-8m-20": binary_lists(id_lists(numbers, 16_500 * KB, 20)),
        "crl-1750k-20": crls(rng, 50_000, 20),
        "crl-base64": map(base64.encodebytes, crls(random.Random(1), 50_000, 20)),
        "kev-plain": kev,
        "kev-gzip": (gzip.compress(text, 6, mtime=0) for text in kev),
        "kev-xz": map(lzma.compress, kev),
        "kev-bzip2": map(bz2.compress, kev),
        "log-2m-50": logs(rng, 30_000, 50),
        "log-8m-new": (next(logs(rng, 125_000, 0)) for _ in itertools.count()),
        "text-1200k-30": edited(rng, kev[0], 30),
        "text-1200k-3000": edited(rng, kev[0], 3000),
        "tar-1400k": archives(edited(rng, kev[0], 10)),
        "noise-8m-5pc": noise(numbers, 8 * MB, 0.05),
        "noise-8m-new": noise(numbers, 8 * MB),
    }
    made |= reshaped(random.Random(2), kev[0])
    for name, versions in (real | {name: itertools.islice(v, VERSIONS) for name, v in made.items()}).items():
        folder = Path(sys.argv[1]) / name
        folder.mkdir(parents=True, exist_ok=True)
        for number, data in enumerate(versions, 1):
            (folder / f"v{number:02}").write_bytes(data)


if __name__ == "__main__":
    main()
