"""The issuer's machine, and the publishers that use it."""

import hashlib
import json
import random
import re
import shutil
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .air import STAMP_BITS
from .bucket import STATE, Gate
from .machine import ONLY_HERE, SAVED, Machine, Site
from .record import STANDBY, Event

# From the refusals that a sound issuer may give.
IN_DOUBT, OVERTAKEN, NO_STORE, NO_KEY = ("--unheard", "began later", "is unavailable", "no intact key")
UNREVIEWED, MAY_LACK = ("could undo the urgent version", "so the fleet may have a revocation")
# The four causes of that last one.
RESTORED, MISSED_EPOCH, UNDECIDED = ("rebuilt, restored or copied", "has no record of how epoch", "keys were revoked since")
SET_BACK = "lost its latest releases"
MAY_UNDO = "rollback or halt would undo it"
# The causes of that one, beside RESTORED.
NO_BUCKET, OTHER_SIGNER = ("this machine is without the bucket", "another signer may have published it")
SILENT = "another machine of the bucket is silent"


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
# Classes that only a drill publishes.
DRILLED = [f"drill-{number}" for number in range(7)]
DRILL = Stream(2_000, 50, 0, 0, 0)
# Every release of this class is urgent, so it must pass a spent budget.
KEYS = "keys"
LISTS = {KEYS: Stream(3_000, 40, 6.0, 1.0, 0.0)} | {f"list-{n}": Stream(3_000, 400, 20.0, 0.1, 0.0) for n in range(8)}
# A slow beam sends a fountain only if about this many small classes change.
ZONES = {f"zone-{n}": Stream(200, 20, 120.0, 0.0, 0.0) for n in range(36)}
# Classes that have rollouts. Only a drill publishes the last.
ROLLED = {
    "staged": Stream(60_000, 2_000, 1.5, 0.0, 0.2),
    "scheduled": Stream(2_000, 300, 4.0, 0.0, 0.2),
    "staged-and-scheduled": Stream(2_000, 50, 3.0, 0.0, 0.1),
    "cancelled": DRILL,
}
EVERY_STREAM = STREAMS | LISTS | ZONES | ROLLED


def fresh(size_bytes: int, rng: random.Random) -> bytes:
    """Text that compresses to about a half."""
    return rng.randbytes(size_bytes // 2).hex().encode()


class Office(Machine):
    def __init__(self, site: Site, name: str, links: list[str], gate: Gate | None, first: "Office | None" = None) -> None:
        """With `first`, it joins that machine's fleet."""
        super().__init__(site, name)
        self.gate, self.place = (gate, ["--floor", str(self.floor), *(["--state", STATE] if gate else [])])
        self.arguments = ["issuer", "run", self.data, *(f"--link={link}" for link in links)]
        self.sources: dict[str, bytes] = first.sources if first else {}
        self.acked: list[Event] = []
        # The revocations that any machine may have signed without the bucket. One that was killed has no version.
        self.signed_alone: set[tuple[str, int | None]] = first.signed_alone if first else set()
        self.root_key = site.folder / "root.key"
        if first:
            self.join(first.data)
        else:
            self.must("issuer", "init", self.data, *self.place, "--stamp-bits", str(STAMP_BITS))
            shutil.copy(self.data / "trust.json", site.folder)
            shutil.move(next(self.data.glob("keys/root-*.key")), self.root_key)

    def environment(self) -> dict[str, str]:
        return super().environment() | (self.gate.environment() if self.gate else {})

    def next_bundle(self, cls: str, rng: random.Random) -> bytes:
        """No two are equal, so a bundle's hash tells which publication it came from."""
        stream, old = EVERY_STREAM.get(cls, DRILL), self.sources.get(cls)
        if old is None or rng.random() < stream.rewrite_share:
            old = fresh(stream.size_bytes, rng)
        at, removed = (rng.randrange(len(old) - stream.edit_bytes), rng.randrange(stream.edit_bytes * 3 // 2))
        new = old[:at] + fresh(stream.edit_bytes, rng) + old[at + removed :]
        self.sources[cls] = new
        return new

    def publish(self, cls: str, rng: random.Random, urgent: bool | None = None) -> None:
        """Does as the manual says: an urgent publication goes on without a bucket that is out."""
        flags = ["--urgent"] * (rng.random() < EVERY_STREAM[cls].urgent_share if urgent is None else urgent)
        error = self.try_publishing(cls, rng, flags)["error"]
        if NO_STORE in error and flags:
            self.try_publishing(cls, rng, [*flags, "--without-store"])
        # Otherwise the first restore would end the load of a class that is never urgent. The operator is not always
        # there at once, so that a refusal must also hold for the jobs that follow.
        if MAY_LACK in error and urgent is None and not flags and rng.random() < 0.5:
            self.publish(cls, rng, urgent=True)

    def publish_again(self, cls: str, rng: random.Random) -> None:
        """An operator who has read `issuer status` does as a refusal says. A scheduled job never does."""
        error = self.try_publishing(cls, rng, [])["error"]
        if UNREVIEWED not in error and MAY_LACK not in error:
            return
        if self.has_lost_revocation(cls):
            self.try_publishing(cls, rng, ["--urgent", "--overrule"])
        else:
            self.publish(cls, rng, urgent=True)

    def has_lost_revocation(self, cls: str) -> bool:
        """Whether one that was signed without the bucket is not in the log, for which the runbook has `--overrule`."""
        alone = {one for one in self.signed_alone.copy() if one[0] == cls}
        return bool(alone and alone - {(logged, version) for logged, version, _ in self.log_entries()})

    def try_publishing(self, cls: str, rng: random.Random, flags: list[str]) -> Event:
        """If the issuer is in doubt, it waits a moment for it to hear the fleet, and goes on."""
        bundle = self.next_bundle(cls, rng)
        with tempfile.NamedTemporaryFile(dir=self.folder) as file:
            file.write(bundle)
            file.flush()
            for unheard in ([], [], ["--unheard"]):
                publish = self.submit(cls, bundle, Path(file.name), [*flags, *unheard])
                if publish["code"] == 0 or IN_DOUBT not in publish["error"]:
                    break
                time.sleep(1)
        self.note(publish)
        return publish

    def submit(self, cls: str, bundle: bytes, file: Path, flags: list[str], variables: dict[str, str] | None = None) -> Event:
        publish, _ = self.decide("publish", cls, [str(file), "--allow-shrink"], flags, variables)
        return publish | {"sha": hashlib.sha256(bundle).hexdigest()}

    def decide(self, verb: str, cls: str, arguments: list[str], flags: list[str], variables: dict[str, str] | None = None) -> tuple[Event, Event]:
        """Returns what to record of the command, and its reply."""
        with self.in_use():
            began = time.time()
            done = self.run("issuer", verb, self.data, cls, *arguments, "--json", *flags, variables=variables)
        # A release that no neighbour took in time is said to be saved, so it is held to every promise of an acknowledged one.
        is_saved = done.returncode == ONLY_HERE and SAVED in done.stderr
        is_warned = done.returncode == (0 if "--without-store" not in flags else ONLY_HERE) and "nothing sends it" in done.stderr
        is_unsent = is_saved and not (is_warned and done.returncode == ONLY_HERE)
        done.returncode = 0 if is_saved else done.returncode
        reply = json.loads(done.stdout) if done.returncode == 0 else {}
        if {"--urgent", "--without-store"} <= set(flags) and done.returncode <= 0:
            self.signed_alone.add((cls, reply.get("version")))
        sent = {"t0": began, "t1": time.time(), "cls": cls, "flags": flags}
        error = done.stderr[-1000:] if done.returncode else ""
        answer = {"version": reply.get("version"), "replied_sha": reply.get("sha256"), "error": error}
        delivery = {"is_unsent": is_unsent, "is_warned": is_warned}
        return sent | answer | delivery | {"code": done.returncode, "node": self.name}, reply

    def note(self, publish: Event) -> None:
        self.record.add("publish", **publish)
        self.acked += [publish] * (publish["code"] == 0)

    def join(self, original: Path) -> None:
        trust = original / "trust.json"
        root = json.loads(trust.read_text())["roots"][-1]
        keys = [f"--key={key}" for key in original.glob("keys/*.key") if key.stem.split("-")[1] in root]
        self.must("issuer", "join", self.data, *self.place, "--trust", trust, *keys)

    def rebuild(self) -> None:
        """From the keys and the trust file alone. The machine must be switched off."""
        with tempfile.TemporaryDirectory(dir=self.folder) as kept:
            shutil.copy(self.data / "trust.json", kept)
            shutil.copytree(self.data / "keys", Path(kept, "keys"))
            for folder in (self.data, self.floor):
                shutil.rmtree(folder, ignore_errors=True)
            self.join(Path(kept))

    def new_keys(self, verb: str) -> None:
        """No backup from before the last root is ever restored on all machines, so the fleet has no later root."""
        began, before = time.time(), self.status()["epoch"]
        command: list[str | Path] = ["issuer", verb, self.data, "--key", self.root_key, "--unheard"]
        # No thief has written to the log, so the operator trusts what the other machine published too.
        listed = self.run(*command, "--dry-run").stdout if verb == "revoke" else ""
        done = self.run(*command, *(f"--trust={version}" for version in re.findall(r"version (\d+).*not trusted", listed)))
        # The command also fails if it has changed the keys, and a class needs the operator.
        if self.status()["epoch"] != before + 1:
            self.record.add("trouble", node=self.name, what=f"{verb} made no root: {done.stderr}")
        if verb == "revoke":
            self.record.add("keys-revoked", began, node=self.name, epoch=before + 1)

    def take_keys(self, other: "Office") -> None:
        for key in other.data.glob("keys/*.key"):
            if not (self.data / "keys" / key.name).exists():
                Path(shutil.copy(key, self.data / "new-key")).rename(self.data / "keys" / key.name)
        self.disks[0].sync()
        # That brings the trust file up to the new root.
        self.status()

    def log_entries(self) -> list[tuple[str, int, str]]:
        lines = self.must("issuer", "log", self.data, "--json").splitlines()
        return [(entry["class"], entry["version"], entry["sha256"]) for entry in map(json.loads, lines)]

    def note_log(self, merged: list[str] | None = None) -> None:
        """`merged` has the classes for which every machine has had the time to hear the others."""
        began = time.time()
        self.record.add("log", began, node=self.name, entries=self.log_entries(), merged=merged or [])

    def note_audit(self) -> None:
        """The auditor has only the exported log and the fleet's first trust file."""
        began, file = time.time(), self.folder / "log.jsonl"
        self.must("issuer", "log", self.data, "--export", file)
        done = self.run("audit", file, "--trust", self.site.folder / "trust.json", "--json")
        lines = [(one["class"], one["version"], one["sha256"], one["proof"]) for one in json.loads(done.stdout or "{}").get("lines", [])]
        self.record.add("audit", began, node=self.name, code=done.returncode, said=done.stderr[-1000:], lines=lines)

    def status(self) -> dict[str, Any]:
        done = self.run("issuer", "status", self.data, "--json")
        if not done.stdout:
            raise RuntimeError(f"issuer status failed on {self.name}: {done.stderr}")
        status: dict[str, Any] = json.loads(done.stdout)
        # To a bucket, a directory that was rebuilt or restored is a new machine, and the manual says to dismiss the old one.
        former = [one["id"] for one in status.get("silent_machines", []) if one["name"].endswith(f":{self.data.resolve()}")]
        began = time.time()
        if former and all(self.run("issuer", "dismiss", self.data, one).returncode == 0 for one in former):
            self.record.add("dismissed", began, node=self.name, ids=former)
            return self.status()
        return status | {"code": done.returncode, "said": done.stderr[-1000:]}

    @staticmethod
    def standing(status: dict[str, Any], cls: str) -> Event:
        """A class's version, and whether docs/runbooks.md tells the operator to publish it again."""
        shown = next((shown for shown in status["classes"] if shown["class"] == cls), None)
        is_sound = shown and shown["standing"] == "current" and shown["version"] >> 40 == status["epoch"]
        is_doubted = not shown or not is_sound or bool(shown.get("conflict") or shown.get("lapsed"))
        return {"version": shown and shown["version"], "is_doubted": is_doubted}

    @staticmethod
    def conflict(status: dict[str, Any], cls: str) -> Event:
        """The losers of a class's conflict, and whether those are all that is wrong with it."""
        shown: Event = next((shown for shown in status["classes"] if shown["class"] == cls), {})
        losers = [loser["version"] for loser in (shown.get("conflict") or {}).get("losers", [])]
        without = status | {"classes": [one | {"conflict": None} for one in status["classes"]]}
        return {"losers": losers, "is_otherwise_sound": not Office.standing(without, cls)["is_doubted"]}

    def note_status(self, kind: str, classes: list[str]) -> dict[str, Any]:
        began, status = time.time(), self.status()
        for cls in classes:
            fields = self.standing(status, cls) | self.conflict(status, cls)
            self.record.add(kind, began, node=self.name, cls=cls, code=status["code"], said=status["said"], **fields)
        return status

    def classes_in_doubt(self, classes: list[str]) -> Iterator[str]:
        status = self.status()
        is_whole = self.run("issuer", "export", self.data, self.folder / "export").returncode == 0
        return (cls for cls in classes if self.standing(status, cls)["is_doubted"] or not is_whole)


class Standby(Machine):
    """Runs a copy of the issuer's files, beside the issuer."""

    def __init__(self, site: Site, links: list[str]) -> None:
        super().__init__(site, STANDBY)
        self.arguments = ["issuer", "run", self.data, *(f"--link={link}" for link in links)]

    def copy(self, office: Office) -> None:
        """The office must be switched off."""
        with self.switched_off(lose_power=False):
            self.program = office.program
            for original, copy in ((office.data, self.data), (office.floor, self.floor)):
                shutil.rmtree(copy, ignore_errors=True)
                shutil.copytree(original, copy, ignore=shutil.ignore_patterns("*.sock"))
            settings = self.data / "settings.json"
            settings.write_text(settings.read_text().replace(str(office.floor), str(self.floor)))
        self.start()
