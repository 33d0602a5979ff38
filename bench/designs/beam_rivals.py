#!/usr/bin/env python3
"""A model of one stream and its rivals on the beam of `sat-feed`: C50 and C99 of the contact that trucks need.

Every design has the same frames, loss and step sizes, and pays the same for statements and proofs. The rivals get
whatever shares suit them best, from a grid, and may skip the empty version at no cost.
"""

from __future__ import annotations

import itertools
import math
from collections.abc import Callable

import numpy as np

STEPS = [736, 1278, 735, 131, 1411, 831, 289, 975, 756, 700, 512, 936, 230, 423, 306, 997, 532, 363, 211, 380, 33, 500,
         2197, 1575, 30, 73, 417, 327, 640, 641, 5680, 152, 326, 5191, 1049, 1062, 286, 92, 602, 564, 135, 249, 453, 195,
         457, 571, 527, 288]  # fmt: skip
SYMBOL, SYMBOLS_PER_S, LOSS, START_S, PERIOD_S, TICK_S = 260, 1.33, 0.1, 2.0, 1800, 2
Item = tuple[int, int]  # from one version to another


def needs(item: Item, shrink: float) -> int:
    """A direct patch over n steps is n ** -shrink of their sum."""
    return math.ceil(sum(STEPS[item[0] : item[1]]) * (item[1] - item[0]) ** -shrink / SYMBOL)


def run(offer: Callable[[int], dict[Item, float]] | None, shrink: float, keeps: bool = True) -> tuple[float, float]:
    """`offer` gives each payload's share when a version is the newest. Without it there is one stream."""
    rng, contacts = np.random.default_rng(1), []
    offers = [offer(newest) if offer else {} for newest in range(len(STEPS) + 1)]
    for gap in np.exp(rng.uniform(math.log(3600), math.log(21600), 200)):
        at, last, waited = 0, 0, np.zeros(len(STEPS))
        have: dict[Item, int] = {}
        for start in np.cumsum(rng.uniform(0.3, 1.7, 40) * gap):
            newest = min(len(STEPS), 1 + int(start // PERIOD_S))
            have, last = (have if keeps or newest == last else {}), newest
            shares = offers[newest] or {(at, newest): 1.0}
            waited[at:newest] += START_S
            for _ in range(int((60 - START_S) / TICK_S)):
                if at == newest:
                    break
                waited[at:newest] += TICK_S
                count = rng.binomial(int(TICK_S * SYMBOLS_PER_S + rng.random()), 1 - LOSS)
                for item, heard in zip(shares, rng.multinomial(count, list(shares.values())), strict=True):
                    key = item if offer else (at, at)
                    have[key] = have.get(key, 0) + heard
                reached = {at}
                for item in sorted(shares):
                    whole = have.get(item if offer else (at, at), 0) >= needs(item, shrink if offer else 0)
                    if whole and any(item[0] == v or (not shrink and item[0] <= v < item[1]) for v in reached):
                        reached.add(item[1])
                at = newest if newest in reached else at
        contacts += [wait if version < at else math.inf for version, wait in enumerate(waited)]
    c50, c99 = np.percentile(contacts, [50, 99], method="inverted_cdf")
    return round(c50), round(c99) if c99 < math.inf else c99


def shared(items: Callable[[int], list[Item]], shrink: float, by_size: float, by_age: float) -> Callable[[int], dict[Item, float]]:
    def offer(newest: int) -> dict[Item, float]:
        weights = {i: needs(i, shrink) ** by_size / (1 + newest - i[1] + (i[1] - i[0]) / 2) ** by_age for i in items(newest)}
        return {item: weight / sum(weights.values()) for item, weight in weights.items()}

    return offer


def segments(length: int) -> Callable[[int], list[Item]]:
    """Fixed segments of so many steps, which are never cut again. The last grows until it is full."""
    return lambda newest: [(first, min(newest, first + length)) for first in range(0, newest, length)]


def skips(newest: int) -> list[Item]:
    """Every step, and a direct patch over each aligned run of 4 and of 16."""
    return [(first, first + span) for span in (1, 4, 16) for first in range(0, newest - span + 1, span)]


def main() -> None:
    print("one stream", run(None, 0))
    print("one stream, starting again at each release", run(None, 0, keeps=False))
    rivals = [("segments of 4", segments(4), 0.0), ("segments of 12", segments(12), 0.0)]
    # Over 48 versions a direct patch is 0.85 of the steps on lists of ids, and 22 / 81 on a real road feed.
    rivals += [("direct patches, ids", skips, 0.04), ("direct patches, road feed", skips, 0.337)]
    for name, items, shrink in rivals:
        grid = itertools.product((0.5, 1.0), (0.0, 0.5, 1.0))
        results = [(run(shared(items, shrink, *powers), shrink), powers) for powers in grid]
        print(name, "best C50", min(results), "best C99", min(results, key=lambda result: result[0][::-1]), flush=True)


if __name__ == "__main__":
    main()
