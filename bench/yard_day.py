#!/usr/bin/env python3
"""The contact that a revocation needs in and around the yards of `day-real`, beside each of its liars.

yard_day.py [--lab PROGRAM] [--seeds N...] [--jobs N] [--liars BEHAVIOUR[+BEHAVIOUR]...]

A holder passes one truck of a yard, which is then the `first` to have the revocation and gives it to those `inside`.
Later trucks pass the yard's `edge`, where they hear one holder, or `join` it. Half of them also lack 2 MB.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from cases import KB, MB, REAL_RADIO, Plan, id_lists

LIARS = ["none", "junk", "forge-release", "replay", "repeat", "dependent", "echo", "silencer", "forge-stamped"]
# These send one frame for each that they hear, and the others fifty.
SPARING_LIARS = ["black-hole", "impersonate", "greedy"]
PLACES = ["first", "inside", "edge", "join"]
PARKED, VISITORS = 10, 12
STAY_S, FIRST_S = 8, 60
SLOW_S = 2.5


def plan_yard(liars: str, seed: int, folder: Path) -> dict[str, tuple[str, float]]:
    """Writes the scenario, and returns each visitor's place and time of arrival."""
    plan = Plan("yard-day", folder, seed, 1, 0)
    plan.radio, plan.processor = REAL_RADIO, {"slowdown": 10, "sync_ms": 50}
    plan.duration, plan.head = FIRST_S + (VISITORS + 1) * STAY_S, {"stamp_bits": 12}
    plan.devices("truck", "p", PARKED)
    plan.devices("truck", "t", VISITORS)
    plan.devices("roadside", "r", 1)
    plan.link("depot")
    plan.link("v2v", loss_burst=4)
    plan.meet(0, 15, "depot", f"issuer p0..p{PARKED - 1} t0..t{VISITORS // 2 - 1}")
    plan.meet(15, 15, "depot", "issuer r0")
    plan.meet(30, plan.duration, "v2v", f"p0..p{PARKED - 1}", "yard")
    for prefix, liar in zip("hijk", liars.removeprefix("none").split("+"), strict=False):
        if liar:
            plan.devices("truck", prefix, 1)
            plan.hostile(f"{prefix}0", liar, 1 if liar in SPARING_LIARS else 50)
            plan.meet(30, plan.duration, "v2v", f"{prefix}0", "yard")
    plan.meet(FIRST_S, STAY_S, "v2v", "r0 p0")
    visits = {"p0": ("first", float(FIRST_S))}
    for truck in range(VISITORS):
        at_s = FIRST_S + (truck + 1) * STAY_S
        visits[f"t{truck}"] = ("join" if truck % 3 == 2 else "edge", at_s)
        if truck % 3 == 2:
            plan.meet(at_s, STAY_S, "v2v", f"t{truck}", "yard")
        else:
            plan.meet(at_s, STAY_S, "v2v", f"t{truck} p{plan.rng.integers(PARKED)}")
    plan.bundle("maps", plan.rng.bytes(3 * MB))
    plan.bundle("permits", plan.rng.bytes(2 * MB), at_s=1)
    versions = id_lists(plan.rng, 400 * KB, 20)
    plan.bundle("revocations", next(versions))
    plan.bundle("revocations", next(versions), at_s=20, urgent=True)
    plan.write()
    return visits


def contact_s(lab: str, liars: str, seed: int) -> list[tuple[str, float]]:
    """Each truck's place, and its contact when it has the revocation. One that leaves without it counts its whole stay."""
    with tempfile.TemporaryDirectory() as work:
        visits = plan_yard(liars, seed, Path(work))
        command = [lab, "sim", f"{work}/scenario.toml", "--out", f"{work}/out", "--no-score", "--threads", "1"]
        subprocess.run(command, capture_output=True, check=True)
        events = [json.loads(line) for line in Path(work, "out/events.jsonl").read_text().splitlines()]
    done_s = {it["device"]: it["t"] for it in events if it["event"] == "activated" and it["class"] == "revocations"}
    if "p0" not in done_s:
        return [("first", STAY_S)]
    visits |= {f"p{truck}": ("inside", done_s["p0"]) for truck in range(1, PARKED)}
    return [(place, min(done_s.get(name, np.inf) - at_s, STAY_S)) for name, (place, at_s) in visits.items()]


def describe(pairs: list[tuple[str, float]]) -> str:
    """For each place, the mean, the worst, and how many were slow."""
    by_place = {place: np.array([wait_s for other, wait_s in pairs if other == place]) for place in PLACES}
    return "   ".join(
        f"{place} {it.mean():.2f} {it.max():.2f} {(it > SLOW_S).sum():2}/{len(it)}" for place, it in by_place.items()
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--lab", default="target/release/driftcast-lab")
    parser.add_argument("--seeds", type=int, nargs="+", default=list(range(1, 5)))
    parser.add_argument("--jobs", type=int, default=4, help="how many seeds run at once")
    parser.add_argument("--liars", nargs="+", default=LIARS + SPARING_LIARS)
    args = parser.parse_args()
    print(f"By place: the mean and the worst in seconds, and how many took over {SLOW_S} s")
    every: list[tuple[str, float]] = []
    with ProcessPoolExecutor(args.jobs) as pool:
        runs = {liars: pool.map(partial(contact_s, args.lab, liars), args.seeds) for liars in args.liars}
        for liars, seeds in runs.items():
            pairs = [pair for seed in seeds for pair in seed]
            every += pairs
            print(f"{liars:20}{describe(pairs)}", flush=True)
    print(f"{'all':20}{describe(every)}")


if __name__ == "__main__":
    main()
