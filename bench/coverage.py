#!/usr/bin/env python3
"""Compares what `driftcast fleet report` says of passers-by with the truth for all honest trucks, on `day-real`.

The simulator records each roadside unit's counts, and the real command joins them. Each point of a curve uses only
what had been counted by then, so it is what a report made at that moment would have said.
"""

import argparse
import bisect
import json
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import fmean
from typing import Any

import cases
import numpy as np

MAX_ERROR_POINTS = 5
SAMPLE_EVERY_S = 60
Json = dict[str, Any]


def report(program: str, units: list[Json], folder: Path, age_s: float) -> list[Json]:
    """The releases of a report that is made when each is `age_s` old, or else at the end of the run."""
    command = [program, "fleet", "report", "--json"]
    for number, unit in enumerate(units):
        releases = [
            it
            | {
                "age_s": min(it["age_s"], age_s - 1),
                "is_undated": False,
                "passers": [at for at in it["passers"] if at["age_s"] < age_s],
            }
            for it in unit["releases"]
        ]
        # The simulated clock has ended in the past.
        (file := folder / f"unit-{number}.json").write_text(
            json.dumps(unit | {"releases": releases, "counted_unix_s": 2**40})
        )
        command += ["--from", str(file)]
    return list(json.loads(subprocess.check_output(command))["releases"])


def delays(record: list[Json]) -> dict[int, list[float]]:
    """For each version that was published, how long each honest truck took to have it or a later one, in order."""
    trucks = {
        it["device"]
        for it in record
        if it["event"] == "started" and it["device"].startswith("t")
    }
    found = {}
    for release in (it for it in record if it["event"] == "published" and it["t"] > 0):
        taken = dict.fromkeys(trucks, float("inf"))
        for it in record:
            is_of_class = (
                it["event"] == "activated"
                and it["class"] == release["class"]
                and it["device"] in trucks
            )
            if is_of_class and it["version"] >= release["version"]:
                taken[it["device"]] = min(taken[it["device"]], it["t"] - release["t"])
        found[release["version"]] = sorted(taken.values())
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lab", default="target/release/driftcast-lab")
    parser.add_argument("--program", default="target/release/driftcast")
    parser.add_argument("--scale", type=float, default=1, help="1 is a thousand trucks")
    parser.add_argument("--hours", type=float, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--threads", default="4")
    parser.add_argument(
        "--record",
        type=Path,
        nargs="+",
        help="judge these events.jsonl, and simulate nothing",
    )
    args = parser.parse_args()
    errors: dict[str, list[float]] = defaultdict(list)
    held: dict[str, list[bool]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        if not args.record:
            scenario = cases.make("day-real", folder, args.seed, args.scale, args.hours)
            subprocess.run(
                [
                    args.lab,
                    "sim",
                    scenario,
                    "--out",
                    folder,
                    "--no-score",
                    "--threads",
                    args.threads,
                ],
                check=True,
            )
        for file in args.record or [folder / "events.jsonl"]:
            record = [json.loads(line) for line in file.read_text().splitlines()]
            units, truths = (
                [it["coverage"] for it in record if "coverage" in it],
                delays(record),
            )
            for age_s in (1024, 2048, 4096, 2**31):
                releases = report(args.program, units, folder, age_s)
                releases = [
                    it for it in releases if it["version"] in truths and it["passers"]
                ]
                for release in releases:
                    taken, said = (
                        truths[release["version"]],
                        release["passers"]["time_to_99"],
                    )
                    if (true_s := taken[len(taken) * 99 // 100]) < float("inf"):
                        when = f"after {age_s} s" if age_s < 2**31 else "at the end"
                        held[f"time to 99%, {when}"].append(
                            said["from_s"] <= true_s <= (said["to_s"] or true_s)
                        )
            for release in releases:
                taken, curve = truths[release["version"]], release["passers"]["curve"]
                for age_s in range(curve[0]["age_s"], release["age_s"], SAMPLE_EVERY_S):
                    said = curve[
                        bisect.bisect(curve, age_s, key=lambda it: it["age_s"]) - 1
                    ]
                    truth = bisect.bisect(taken, said["age_s"]) / len(taken)
                    held["share"].append(said["low"] <= truth <= said["high"])
                    for phase in (
                        "all moments",
                        "under 99%" if truth < 0.99 else "99% and over",
                    ):
                        errors[phase].append(100 * (said["share"] - truth))
    print(
        f"{'error in points':16} moments   bias   mean  worst  within {MAX_ERROR_POINTS}"
    )
    for name, signed in sorted(errors.items()):
        sizes = np.abs(signed)
        within = fmean(sizes <= MAX_ERROR_POINTS)
        print(
            f"{name:16} {len(sizes):7} {fmean(signed):6.1f} {fmean(sizes):6.1f} {max(sizes):6.1f} {within:9.0%}"
        )
    for name, outcomes in held.items():
        print(
            f"the range holds the truth in {sum(outcomes)} of {len(outcomes)}: {name}"
        )
    sys.exit(fmean(np.abs(errors["all moments"])) > MAX_ERROR_POINTS)


if __name__ == "__main__":
    main()
