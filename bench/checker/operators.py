"""An operator who stages, schedules, widens, promotes and cancels the releases of one class."""

import hashlib
import random
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from datetime import UTC, datetime
from functools import partial

from .office import MAY_LACK, MAY_UNDO, NO_STORE, ROLLED, UNREVIEWED, Office
from .orders import DEAD_ENDS, EVERYONE, PROMOTE, ROLLBACK, STAGE, is_misfit
from .record import Event

GROUPS = ["north", "south", "pilots"]


class Operator:
    def __init__(self, offices: list[Office], cls: str, rng: random.Random) -> None:
        self.offices, self.cls, self.rng = offices, cls, rng
        # That of the rollout which the last reply showed.
        self.share: int | None = None

    def order(self, verb: str, flags: list[str], terms: Event | None = None) -> Event:
        office = self.rng.choice(self.offices)
        bundle = office.next_bundle(self.cls, self.rng) if verb == STAGE else b""
        with tempfile.NamedTemporaryFile(dir=office.folder) as file:
            file.write(bundle)
            file.flush()
            order, reply = office.decide(verb, self.cls, [file.name, "--allow-shrink"] * bool(bundle), flags)
        staged = reply.get("rollout") or {}
        order |= {"verb": verb, "terms": terms, "sha": order["replied_sha"], "offers": hashlib.sha256(bundle).hexdigest() if bundle else None}
        order |= {"staged_sha": staged.get("sha256"), "staged_date": (staged.get("not_before_unix_ms") or 0) / 1000}
        if not reply.get("unchanged"):
            office.note(order)
        if staged and terms:
            self.share = max(terms["share"], self.share or 0) if verb == PROMOTE else terms["share"]
        elif order["code"] == 0 or is_misfit(order):
            self.share = None
        return order

    def give(self, verb: str, share: int, groups: Sequence[str] = (), date: int = 0) -> Event:
        parts = [f"{share / 100:g}%"] * (0 < share < EVERYONE) + [f"group:{name}" for name in groups]
        flags = [f"--stage={','.join(parts)}"] * bool(parts)
        flags += [f"--not-before={datetime.fromtimestamp(date, UTC).isoformat()}"] * bool(date)
        return self.order(verb, flags, {"share": share, "groups": groups, "date": date})

    def publish(self, urgent: bool) -> None:
        office = self.rng.choice(self.offices)
        before = sum(one["cls"] == self.cls for one in office.acked)
        office.publish(self.cls, self.rng, urgent)
        if sum(one["cls"] == self.cls for one in office.acked) > before:
            self.share = None

    def begin(self, is_staged: bool, is_scheduled: bool) -> Event:
        groups = self.rng.sample(GROUPS, self.rng.randint(0, 1)) if is_staged else []
        share = self.rng.choice([0] * len(groups) + [500, 2550, 5000]) if is_staged else EVERYONE
        return self.give(STAGE, share, groups, (int(time.time()) + self.rng.randint(3, 20)) * is_scheduled)

    def widen(self) -> Event:
        if self.rng.random() < 0.3:
            return self.give(PROMOTE, 0, self.rng.sample(GROUPS, 1))
        return self.give(PROMOTE, min(EVERYONE, (self.share or 0) + self.rng.randrange(1, 2500)))

    def halt(self) -> Event:
        flags = ["--urgent"] * (self.rng.random() < 0.3)
        order = self.order(ROLLBACK, flags)
        for words, flag in ((NO_STORE, "--without-store"), (MAY_UNDO, "--unheard")):
            if flags and words in order["error"]:
                flags = [*flags, flag]
                order = self.order(ROLLBACK, flags)
        return order

    def keep_ordering(self, stop: threading.Event, is_staged: bool, is_scheduled: bool) -> None:
        always: list[Callable[[], Event | None]] = [partial(self.publish, urgent) for urgent in (True, False)]
        begin = partial(self.begin, is_staged, is_scheduled)
        at_rest = always + [begin] * 8
        under_way = always + [begin, self.halt, partial(self.give, PROMOTE, EVERYONE)] + [self.widen] * 6
        while not stop.wait(self.rng.expovariate(1 / ROLLED[self.cls].gap_s)):
            order = self.rng.choice(at_rest if self.share is None else under_way)()
            if order and any(words in order["error"] for words in (MAY_LACK, UNREVIEWED, *DEAD_ENDS)) and self.rng.random() < 0.7:
                self.publish(urgent=True)
