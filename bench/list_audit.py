"""The referee's check of a scenario's lists: what each device may answer, worked out from the changes alone.

Changes count from 1, and a turn is the moment after so many of them. Times are whole microseconds.
"""

from __future__ import annotations

import csv
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

SECOND = 1_000_000
MOST_PROBED = 200  # changes, evenly spread
SIGNED_WITHIN = 330 * SECOND  # by then a running issuer has put a change in the base
AGE_SLACK = 2.01 * SECOND


class Change(NamedTuple):
    at: int
    is_urgent: bool
    ids: list[str]
    seen: int | None  # for a removal, the turn that its sender saw


class Signing(NamedTuple):
    turn: int
    settled: int  # the turn of the last routine round, up to which even the urgent part must know of removals
    at: int
    sha256: str


class Look(NamedTuple):
    """One device's answers at one moment. A missing part has the version -1."""

    t: int
    versions: tuple[int, ...]
    hashes: tuple[str, ...]
    heard_urgent: int
    confirmed_age: float | None
    answers: str


class IdList:
    def __init__(self, spec: dict[str, Any], folder: Path) -> None:
        self.name: str = spec["class"]
        first = (folder / spec["file"]).read_text().split()
        self.changes: list[Change] = []
        csv.field_size_limit(1 << 30)
        with (folder / spec["changes"]).open(newline="") as file:
            for row in csv.DictReader(file):
                at, seen_at = (round(float(time) * SECOND) for time in (row["at_s"], row.get("seen_s") or row["at_s"]))
                seen = bisect_right(self.changes, seen_at, key=lambda change: change.at) if row["action"] == "remove" else None
                self.changes.append(Change(at, row["pace"] == "urgent", row["ids"].split(), seen))
        stride = max(1, -(-len(self.changes) // MOST_PROBED))
        self.probed = list(range(len(self.changes), 0, -stride))[::-1]  # the changes whose last ids are the first probes
        self.probes = [self.changes[turn - 1].ids[-1] for turn in self.probed] + first[-1:] + ["never listed"]
        self._work_out_truth(set(first))
        self.rounds: list[tuple[int, int, bool, list[list[tuple[int, str]]]]] = []  # turn, time, is routine, releases
        self.looks: dict[int, list[Look]] = defaultdict(list)

    def _work_out_truth(self, first: set[str]) -> None:
        """By turn and probe: whether it is listed, and its last urgent addition or -1."""
        added, urgent = np.array([0 if probe in first else -1 for probe in self.probes]), np.full(len(self.probes), -1)
        taken_back = np.full(len(self.probes), -1)
        listed, last_urgent = [added > taken_back], [urgent]
        for turn, change in enumerate(self.changes, 1):
            ids = set(change.ids)
            named = np.array([probe in ids for probe in self.probes])
            if change.seen is None:
                added, urgent = np.where(named, turn, added), np.where(named & change.is_urgent, turn, urgent)
            else:
                taken_back = np.where(named, np.maximum(taken_back, change.seen), taken_back)
            listed.append(added > taken_back)
            last_urgent.append(urgent)
        self.listed, self.last_urgent = np.array(listed), np.array(last_urgent)

    def add_round(self, t: int, line: dict[str, Any]) -> None:
        if not 0 <= line["changes"] <= len(self.changes):
            raise ValueError("the list has fewer changes")
        releases = [[(held["version"], held["sha256"]) for held in part] for part in line["releases"]]
        self.rounds.append((line["changes"], t, line["is_routine"], releases))

    def add_look(self, t: int, device: int, line: dict[str, Any]) -> None:
        if len(line["answers"]) != len(self.probes) or set(line["answers"]) - set("LC?"):
            raise ValueError("there is not an answer for each probe")
        parts = [held or {"version": -1, "sha256": ""} for held in line["parts"]]
        versions, hashes = (tuple(held[key] for held in parts) for key in ("version", "sha256"))
        self.looks[device].append(Look(t, versions, hashes, line["heard_urgent"], line["confirmed_age_s"], line["answers"]))

    def close(self) -> None:
        """Call it after the record's last line."""
        self.signed: list[dict[int, Signing]] = [{}, {}]  # the base's versions, and the urgent part's
        self.exact: dict[tuple[int, ...], int] = {}  # the turn of each pair of versions that a routine round left
        self.verdicts: dict[tuple[tuple[int, ...], int, str], str | None] = {}
        settled = 0
        for turn, t, is_routine, releases in sorted(self.rounds):
            settled = turn if is_routine else settled
            for signed, part in zip(self.signed, releases, strict=True):
                signed.update((version, Signing(turn, settled, t, sha256)) for version, sha256 in part)
            if is_routine:
                self.exact[tuple(max(signed, default=-1) for signed in self.signed)] = turn
        self.versions = [sorted(signed) for signed in self.signed]
        for looks in self.looks.values():
            looks.sort(key=lambda look: (look.t, look.versions))

    def is_signed_by(self, start: int, end: int) -> bool:
        """Whether an issuer that ran from `start` to `end` has signed what it should have."""
        owed = sum(max(change.at, start) + SIGNED_WITHIN < end for change in self.changes)
        return any(is_routine and turn >= owed and t <= end for turn, t, is_routine, _ in self.rounds)

    def scored(self) -> Iterator[tuple[int, int]]:
        """The probe and the turn of each urgent addition that no removal takes back."""
        for probe, turn in enumerate(self.probed):
            change, later = self.changes[turn - 1], self.changes[turn:]
            if change.is_urgent and change.seen is None and not any((it.seen or 0) >= turn and self.probes[probe] in it.ids for it in later):
                yield probe, turn

    def listing_times(self, device: int, probe: int, due: int) -> list[int]:
        looks = self.looks[device]
        start = max(0, bisect_right(looks, due, key=lambda look: look.t) - 1)
        return [max(look.t, due) for look in looks[start:] if look.answers[probe] == "L"]

    def offences(self, device: int, may_lose_from: int, clock_wrong_from: int) -> Iterator[tuple[str, int, str]]:
        """The promise, the time and the words for each thing that the device did wrong."""
        highest: tuple[int, ...] = (-1, -1)
        for look in self.looks[device]:
            if any(0 <= version < high for version, high in zip(look.versions, highest, strict=True)):
                yield "monotonic", look.t, f"{self.name} went back from {highest}"
            if -1 in look.versions and look.t < may_lose_from:
                yield "durable", look.t, f"{self.name} has lost a part"
            highest = tuple(map(max, highest, look.versions))
            parts = [signed.get(version) for signed, version in zip(self.signed, look.versions, strict=True)]
            if look.hashes != tuple(part.sha256 if part else "" for part in parts):
                yield "integrity", look.t, f"{self.name} is not what was signed"
                continue
            if (key := (look.versions, look.heard_urgent, look.answers)) not in self.verdicts:
                self.verdicts[key] = self._wrong_answer(look, *parts)
            if wrong := self.verdicts[key] or (look.t < clock_wrong_from and self._false_age(look)):
                yield "answers", look.t, f"in {self.name}, {wrong}"

    def _wrong_answer(self, look: Look, base: Signing | None, urgent: Signing | None) -> str | None:
        newest = max((part.turn for part in (base, urgent) if part), default=0)
        oldest = min(([base.turn] if base else []) + ([urgent.settled] if urgent else []), default=None)
        exact, heard = self.exact.get(look.versions), self.signed[1].get(look.heard_urgent)
        for probe, answer in enumerate(look.answers):
            listed, name = self.listed[:, probe], self.probes[probe]
            if exact is not None and listed[exact] != (answer == "L"):
                return f"{name} is not as the changes up to the last batch left it"
            if answer == "L" and (oldest is None or not listed[oldest : newest + 1].any()):
                return f"{name} was not listed then"
            if answer != "C":
                continue
            if not (base and urgent) or listed[base.turn : newest + 1].all():
                return f"{name} is called clear, and a part is missing or has it"
            owed = self.last_urgent[max(urgent.turn, heard.turn if heard else 0), probe]
            if owed >= 0 and listed[owed : newest + 1].all():
                return f"{name} is called clear, and the device knows of its urgent addition"
        return None

    def _false_age(self, look: Look) -> str | None:
        if look.confirmed_age is None or "C" not in look.answers:
            return None
        for signed, versions, active in zip(self.signed, self.versions, look.versions, strict=True):
            lacked = versions[bisect_right(versions, active) :][:1]
            if lacked and look.t - signed[lacked[0]].at > look.confirmed_age * SECOND + AGE_SLACK:
                return f"the list was not current {look.confirmed_age} s before"
        return None
