#!/usr/bin/env python3
"""Compares the roadside units' estimate of each class's coverage with the truth, over a simulated day.

The estimate is what the manual's Prometheus query gives for a window: the rise in `coverage_current_total` over the
rise in `coverage_met_total`. It is compared with the share of honest trucks that had the newest version active as they
passed, and with that of all honest trucks, averaged over the window.

A record has only final counters, so the same day is run up to the end of each window.
"""

import argparse
import bisect
import csv
import json
import re
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean
from typing import Any

import cases
from slice import cut_contacts

MAX_ERROR_POINTS = 10
SAMPLE_EVERY_S = 60
Event = dict[str, Any]


def run_until(lab: str, day: Path, end_s: int) -> list[Event]:
    """Relies on the layout that cases.py writes: one blank line between tables."""
    text = re.sub(
        r"duration_s = \S+",
        f"duration_s = {end_s}",
        (day / "scenario.toml").read_text(),
    )
    tables = [
        table
        for table in text.split("\n\n")
        if all(int(at) < end_s for at in re.findall(r"at_s = (\d+)", table))
    ]
    scenario, out = day / f"until-{end_s}.toml", day / f"until-{end_s}"
    scenario.write_text(
        "\n\n".join(tables).replace("contacts.csv", f"until-{end_s}.csv")
    )
    cut_contacts(day / "contacts.csv", day / f"until-{end_s}.csv", 0, end_s)
    subprocess.run(
        [lab, "sim", scenario, "--out", out, "--no-score", "--threads", "2"], check=True
    )
    return [
        json.loads(line) for line in (out / "events.jsonl").read_text().splitlines()
    ]


def counted(record: list[Event]) -> Counter[tuple[str, str]]:
    """The roadside units' counters together, by class and name."""
    sums: Counter[tuple[str, str]] = Counter()
    for event in record:
        if "counters" in event and event["device"].startswith("r"):
            for policy, counts in event["counters"]["coverage"].items():
                sums.update({(policy, name): count for name, count in counts.items()})
    return sums


def passes(day: Path) -> list[tuple[str, float]]:
    """Each truck that meets a roadside unit, and when."""
    with (day / "contacts.csv").open(newline="") as file:
        met = [
            (re.fullmatch(r"(t\d+) r\d+", row["devices"]), float(row["start_s"]))
            for row in csv.DictReader(file)
        ]
    return [(pair[1], at_s) for pair, at_s in met if pair]


def true_shares(
    record: list[Event], policy: str, window: range, passed: list[tuple[str, float]]
) -> list[float]:
    """The percentage that is current, of the trucks that passed and of all trucks."""
    histories: dict[str, list[tuple[float, int]]] = defaultdict(list)
    for event in record:
        if event["event"] == "started" and policy in event["active"]:
            histories[event["device"]].append(
                (event["t"], event["active"][policy]["version"])
            )
        elif event["event"] in ("published", "activated") and event["class"] == policy:
            histories[event["device"]].append((event["t"], event["version"]))
    for history in histories.values():
        history.sort()

    def version(device: str, at_s: float) -> int:
        place = bisect.bisect(histories[device], (at_s, 0))
        return histories[device][place - 1][1] if place else 0

    trucks = [device for device in histories if device.startswith("t")]
    passers = [
        (truck, at_s)
        for truck, at_s in passed
        if int(at_s) in window and truck in trucks
    ]
    fleet = [
        (truck, float(at_s))
        for at_s in window[SAMPLE_EVERY_S // 2 :: SAMPLE_EVERY_S]
        for truck in trucks
    ]
    return [
        100
        * fmean(
            version(truck, at_s) >= version("issuer", at_s) for truck, at_s in samples
        )
        for samples in (passers, fleet)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--lab", default="target/release/driftcast-lab")
    parser.add_argument(
        "--scale", type=float, default=0.15, help="1 is a thousand trucks"
    )
    parser.add_argument("--windows", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    ends_s = [
        24 * cases.HOUR * (window + 1) // args.windows for window in range(args.windows)
    ]
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
        cases.make("day", Path(folder), args.seed, args.scale, hours=24)
        passed = passes(Path(folder))
        records = list(
            pool.map(lambda end_s: run_until(args.lab, Path(folder), end_s), ends_s)
        )
    worst, start_s, before = [0.0, 0.0], 0, counted([])
    print("hours  class        passes  estimate  passers  fleet")
    for end_s, record in zip(ends_s, records, strict=True):
        after, hours = counted(record), f"{start_s // cases.HOUR}-{end_s // cases.HOUR}"
        for policy in sorted({policy for policy, _ in after}):
            met, current = (
                after[policy, name] - before[policy, name]
                for name in ("met", "current")
            )
            estimate, truths = (
                100 * current / met,
                true_shares(record, policy, range(start_s, end_s), passed),
            )
            worst = [
                max(error, abs(estimate - truth))
                for error, truth in zip(worst, truths, strict=True)
            ]
            print(
                f"{hours:6} {policy:12} {met:6} {estimate:8.1f}% {truths[0]:7.1f}% {truths[1]:5.1f}%"
            )
        start_s, before = end_s, after
    print(
        f"largest error: {worst[0]:.1f} points for passers, {worst[1]:.1f} for the fleet; target: {MAX_ERROR_POINTS}"
    )
    sys.exit(max(worst) > MAX_ERROR_POINTS)


if __name__ == "__main__":
    main()
