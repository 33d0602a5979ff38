"""Which publication knew of which, judged only by the cuts and restores that the checker made.

There are two bounds. News *may* have crossed every link that was not cut, at once. It has *surely* reached only a
publication that used the same machine or the same bucket, with no damage to that in between.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .record import AIR, BUCKET, ISSUER, STANDBY, Event, group

# Running programs follow a change of their clock within this time.
FOLLOW_S = 2.0


def is_urgent(publish: Event) -> bool:
    return "--urgent" in publish["flags"]


def begun_by(publish: Event) -> float:
    """The latest time at which the command can have begun."""
    return float(publish.get("begun_by") or publish["t1"])


class Knowledge:
    def __init__(self, of: defaultdict[str, list[Event]]) -> None:
        self.has_bucket = any(site["has_bucket"] for site in of["site"])
        self.cuts, self.restores, self.clocks = of["cut"], of["forgot"], of["clock"]
        # A publication through the bucket goes on when its own disk is full.
        full = [fault for fault in of["fault"] if fault["name"] == "full_disk" and self.has_bucket]
        self.damage = group(of["damage"] + full, "node")
        self.publishes = group(of["publish"], "cls")

    def clock_errors(self, nodes: tuple[str, ...]) -> Iterator[Event]:
        """Each setting of these machines' clocks, from when it was made until it was no longer in use."""
        for node in nodes:
            settings = [{"t0": 0, "error_s": 0}, *(one for one in self.clocks if one["node"] == node)]
            for setting, following in pairwise([*settings, {"t0": math.inf}]):
                yield setting | {"t1": following["t0"] + FOLLOW_S}

    def errors_during(self, node: str, t0: float, t1: float) -> list[int]:
        return [one["error_s"] for one in self.clock_errors((node,)) if one["t0"] < t1 and t0 < one["t1"]]

    def links(self, at: float, may_overhear: bool) -> list[set[str]]:
        ends = [AIR] * may_overhear + [BUCKET] * self.has_bucket
        cut = [(one["node"], one["of"]) for one in self.cuts if one["t0"] <= at < one["t1"]]
        return [{machine, end} for machine in (ISSUER, STANDBY) for end in ends if (machine, end) not in cut]

    def may_know(self, later: Event, first: Event, may_overhear: bool = True) -> bool:
        since, by = first["t0"], begun_by(later)
        restores = [one for one in self.restores if one["since"] < since and first["t1"] < one["t1"]]
        times = sorted(at for one in self.cuts + restores if since < (at := one["t1"]) < by)
        holders = {first["node"]}
        for at in [since, *times]:
            holders -= {one["node"] for one in restores if one["t1"] == at}
            # Repeated, since news may go by way of the other machine.
            for link in self.links(at, may_overhear) * 3:
                holders |= link if holders & link else set()
        return since < by and later["node"] in holders

    def places(self, publish: Event) -> set[str]:
        """Where the command itself reads and records."""
        uses_bucket = self.has_bucket and "--without-store" not in publish["flags"]
        return {publish["node"], BUCKET} if uses_bucket else {publish["node"]}

    def keepers(self, publish: Event, by: float) -> set[str]:
        """The places that surely still have an acknowledged publication."""

        def is_intact(place: str) -> bool:
            return not any(publish["t0"] < one["t1"] and one["t0"] < by for one in self.damage[place])

        return set(filter(is_intact, self.places(publish)))

    def are_in_order(self, one: Event, other: Event) -> bool:
        """Whether the one that committed second surely knew of the first."""
        first, second = sorted([one, other], key=lambda publish: float(publish["t0"]))
        return bool(self.keepers(first, max(one["t1"], other["t1"])) & self.places(second))

    def forebears(self, publish: Event) -> list[Event]:
        """The acknowledged publications that `publish` surely knew of, itself or by way of another such."""
        chain = [publish]
        for one in reversed(self.publishes[publish["cls"]]):
            if one["code"] == 0 and any(one["t1"] < later["t0"] and self.are_in_order(one, later) for later in reversed(chain)):
                chain.append(one)
        return chain[1:]

    def are_concurrent(self, one: Event, other: Event) -> bool:
        return not (self.are_in_order(one, other) or self.may_know(one, other) or self.may_know(other, one))

    def rivals(self, urgent: Event) -> Iterator[Event]:
        """The urgent publications that may be concurrent with `urgent`, and may beat it by a later date or version."""

        def errors(publish: Event) -> list[int]:
            return [0, *self.errors_during(publish["node"], publish["t0"], publish["t1"])]

        earliest = urgent["t0"] + min(errors(urgent))
        for other in self.publishes[urgent["cls"]]:
            is_later = other["t1"] + max(errors(other)) > earliest or (other["version"] or 0) >= urgent["version"]
            if is_later and is_urgent(other) and other is not urgent and not self.are_in_order(other, urgent):
                yield other

    def may_override(self, publish: Event, urgent: Event) -> bool:
        """A routine job may not replace what was only overheard."""
        if not self.may_know(publish, urgent):
            return False
        if is_urgent(publish) or self.may_know(publish, urgent, may_overhear=False):
            return True
        reviews = (one for one in self.publishes[urgent["cls"]] if is_urgent(one) and self.may_know(one, urgent))
        return any(review is not urgent and self.may_know(publish, review, may_overhear=False) for review in reviews)

    def may_replace(self, publish: Event, urgent: Event) -> bool:
        """Whether `publish` may know of `urgent`, or may be or include a concurrent urgent publication."""
        if publish is urgent or self.may_override(publish, urgent):
            return True
        return any(rival is publish or self.may_override(publish, rival) for rival in self.rivals(urgent))
