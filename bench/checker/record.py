"""The record of a run: one JSON object a line, each with its `kind` and the wall times `t0` and `t1` around it."""

import json
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Event = dict[str, Any]
ISSUER, STANDBY = "issuer", "standby"
# A device beside the issuer's machines that suffers no fault, so that a drill's revocation is surely in the fleet.
WITNESS = "depot"
# What the issuer's machines can be cut off from.
AIR, BUCKET = "air", "bucket"
# Where else than on the air a device shows that it has verified a release.
CACHE = "cache"
# How far a staged version is above that of its statement.
STAGED_STEP = 64


class Recorder:
    def __init__(self, path: Path) -> None:
        self.file = path.open("w", buffering=1)
        self.lock = threading.Lock()

    def add(self, kind: str, t0: float | None = None, **fields: Any) -> None:
        now = time.time()
        line = json.dumps({"kind": kind, "t0": t0 or now, "t1": now} | fields)
        with self.lock:
            self.file.write(line + "\n")


def load(path: Path) -> list[Event]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def group(events: Iterable[Event], *fields: str) -> defaultdict[Any, list[Event]]:
    """By the value of one field, or by the tuple of several."""
    groups: defaultdict[Any, list[Event]] = defaultdict(list)
    for event in events:
        key = tuple(event[field] for field in fields)
        groups[key if len(key) > 1 else key[0]].append(event)
    return groups
