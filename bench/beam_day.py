#!/usr/bin/env python3
"""The contact that revocations need on the beam of `day-real`, for many trucks that have no other link.

beam_day.py [--lab PROGRAM] [--seeds N...] [--hours N] [--from-hour N] [--trucks N] [--jobs N]
            [--loss SHARE] [--junk BEHAVIOUR] [--issuer-mtu BYTES]

The beam serves about 4% of that day's trucks, and they are nearly all of its slowest 1%. So the day's C99 is about the
C75 that this prints. Each seed publishes what `day-real` does with that seed, and runs in seconds.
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
from cases import HOUR, Plan, day

BURST_S = 60
# A wire brings a truck up to date before it leaves, since late in the day one burst of the beam cannot.
CATCH_UP_S = 10
RANKS = [50, 75, 99]
# A truck of the day that tunes in was last up to date about this long ago.
MEAN_AWAY_S = 900


def plan_day(args: argparse.Namespace, seed: int, folder: Path) -> list[float]:
    """Writes the scenario, and returns when each truck comes back to the beam after missing a revocation."""
    plan = Plan("beam-day", folder, seed, 0.05, args.hours)
    day(plan, real=True)
    plan.tables = [(title, table) for title, table in plan.tables if title in ("[links.sat]", "[links.backhaul]", "[[bundles]]")]
    plan.rows = []
    plan.devices("truck", "t", args.trucks, classes=["revocations"])
    plan.meet(0, plan.duration, "sat", "issuer", "beam")
    if args.loss is not None:
        plan.tables = [(title, it | {"loss": args.loss} if title == "[links.sat]" else it) for title, it in plan.tables]
    if args.issuer_mtu:
        plan.link("yardnet", mtu=args.issuer_mtu)  # Nobody uses it, but the issuer cuts symbols for the smallest frames.
    if args.junk:
        plan.devices("truck", "h", 1)
        plan.meet(0, plan.duration, "sat", "h0", "beam")
        plan.hostile("h0", args.junk, 50, intrudes=True)
    revoked_s = [table["at_s"] for _, table in plan.tables if table.get("urgent")]
    returns: list[float] = []
    while len(returns) < args.trucks:
        left_s = plan.rng.uniform(BURST_S + args.from_hour * HOUR, plan.duration)
        back_s = round(left_s + plan.rng.exponential(MEAN_AWAY_S), 2)
        if back_s + BURST_S < plan.duration and any(left_s < at_s < back_s for at_s in revoked_s):
            plan.meet(left_s - CATCH_UP_S, CATCH_UP_S, "backhaul", f"issuer t{len(returns)}")
            plan.meet(back_s, BURST_S, "sat", f"t{len(returns)}", "beam")
            returns.append(back_s)
    plan.write()
    return returns


def contact_s(args: argparse.Namespace, seed: int) -> list[tuple[int, float]]:
    """For each revocation that a truck has missed: how many it has missed, and its contact when it has that one."""
    with tempfile.TemporaryDirectory() as work:
        returns = plan_day(args, seed, Path(work))
        command = [args.lab, "sim", f"{work}/scenario.toml", "--out", f"{work}/out", "--no-score", "--threads", "1"]
        subprocess.run(command, capture_output=True, check=True)
        events = [json.loads(line) for line in Path(work, "out/events.jsonl").read_text().splitlines()]
    if args.junk and not any(event.get("hostile_frames") for event in events):
        raise SystemExit("no junk reached the trucks")
    events = [event for event in events if event.get("class") == "revocations"]
    published = [event for event in events if event["event"] == "published" and event["t"] > 0]
    pairs = []
    for truck, back_s in enumerate(returns):
        own = [event for event in events if event["event"] == "activated" and event["device"] == f"t{truck}"]
        due = [release["version"] for release in published if release["t"] < back_s]
        done_s = [min((event["t"] for event in own if event["version"] >= version), default=np.inf) for version in due]
        missed_s = [at_s - back_s for at_s in done_s if at_s > back_s]
        pairs += [(len(missed_s), wait_s) for wait_s in missed_s]
    return pairs


def percentiles(waits_s: list[float]) -> list[float]:
    return [float(it) for it in np.percentile(waits_s, RANKS, method="inverted_cdf")]


def describe(row: list[float]) -> str:
    return "  ".join(f"C{rank} {wait_s:.2f}" for rank, wait_s in zip(RANKS, row, strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--lab", default="target/release/driftcast-lab")
    parser.add_argument("--seeds", type=int, nargs="+", default=list(range(1, 9)))
    parser.add_argument("--hours", type=float, default=3)
    parser.add_argument("--from-hour", type=float, default=0, help="count only the revocations after this hour")
    parser.add_argument("--trucks", type=int, default=500)
    parser.add_argument("--jobs", type=int, default=4, help="how many seeds run at once")
    parser.add_argument("--loss", type=float, help="the share of frames lost, in place of the day's")
    parser.add_argument("--junk", help="the behaviour of a flooder that adds 50 frames to each of the beam's")
    parser.add_argument("--issuer-mtu", type=int, help="as `issuer init --mtu`; the default here is the beam's 340")
    args = parser.parse_args()
    rows = []
    with ProcessPoolExecutor(args.jobs) as pool:
        for seed, pairs in zip(args.seeds, pool.map(partial(contact_s, args), args.seeds), strict=True):
            rows.append(percentiles([wait_s for _, wait_s in pairs]))
            by_lag = {lag: [wait_s for other, wait_s in pairs if other == lag] for lag, _ in sorted(pairs)}
            lags = [f"{len(it) / len(pairs):.0%} {lag} behind, C75 {percentiles(it)[1]:.2f}" for lag, it in by_lag.items()]
            print(f"seed {seed}: {describe(rows[-1])}  ({'; '.join(lags)})", flush=True)
    print(f"mean:   {describe(list(np.mean(rows, axis=0)))}")


if __name__ == "__main__":
    main()
