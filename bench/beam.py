#!/usr/bin/env python3
"""The contact that a bundle or its patches need on a one-way beam, over many trucks and at any settings.

beam.py [--lab PROGRAM] [--seeds N...] [--kb N | --behind N [--history N]] [--mtu N] [--overhead N]
        [--loss F] [--away S] [--late S]

The defaults are those of `sat-new-small`. With its 300 trucks, C99 moves by several seconds from seed to seed, which
hides most changes; this pools 500 trucks from each seed.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

import numpy as np
from cases import KB, Plan, id_lists, noise
from numpy.typing import NDArray

TRUCKS, BURST_S, PUBLISHED_S = 500, 60, 10


def contact_s(args: argparse.Namespace, seed: int, folder: Path) -> list[float]:
    """Each truck's contact when it activated."""
    plan = Plan("beam", folder, seed, 1, 1)
    bursts = 1 + args.behind // 16 if args.behind else 2 + args.kb // 12
    gaps = plan.rng.uniform(100, args.away, (TRUCKS, bursts))
    starts = np.round(args.late + np.cumsum(gaps, axis=1), 2)
    plan.duration = float(starts.max()) + BURST_S
    plan.devices("truck", "t", TRUCKS)
    plan.link("sat", mtu=args.mtu, frame_overhead=args.overhead, loss=args.loss)
    plan.meet(0, plan.duration, "sat", "issuer", "beam")
    versions = id_lists(plan.rng, 400 * KB, 20) if args.behind else noise(plan.rng, args.kb * KB)
    for _ in range(args.history + 1 if args.behind else 0):
        plan.bundle("revocations", next(versions))
    for i in range(args.behind or 1):
        plan.bundle("revocations", next(versions), at_s=PUBLISHED_S + 2 * i, urgent=True)
    return contact_at_activation_s(args.lab, plan, starts, "revocations")


def contact_at_activation_s(lab: str, plan: Plan, starts: NDArray[np.float64], policy: str) -> list[float]:
    """Runs the plan with a burst at each of a truck's `starts`. Returns each truck's contact when it last activated `policy`."""
    for truck, start in np.ndenumerate(starts):
        plan.meet(start, BURST_S, "sat", f"t{truck[0]}", "beam")
    plan.write()
    command = [lab, "sim", f"{plan.folder}/scenario.toml", "--out", f"{plan.folder}/out", "--no-score"]
    subprocess.run(command, capture_output=True, check=True)
    events = map(json.loads, (plan.folder / "out/events.jsonl").read_text().splitlines())
    done = {event["device"]: event["t"] for event in events if event["event"] == "activated" and event["class"] == policy}
    return [np.clip(done[f"t{i}"] - own, 0, BURST_S).sum() if f"t{i}" in done else np.inf for i, own in enumerate(starts)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--lab", default="target/release/driftcast-lab")
    parser.add_argument("--seeds", type=int, nargs="+", default=[4, 5, 6, 7, 8, 9])
    parser.add_argument("--kb", type=int, default=50, help="the bundle's size")
    parser.add_argument("--behind", type=int, default=0, help="send this many changes to a list instead, up to 40")
    parser.add_argument("--history", type=int, default=0, help="earlier changes, which the trucks have")
    parser.add_argument("--mtu", type=int, default=256)
    parser.add_argument("--overhead", type=int, default=60, help="bytes of airtime on top of each frame")
    parser.add_argument("--loss", type=float, default=0.1)
    parser.add_argument("--away", type=float, default=900, help="the most seconds between a truck's bursts")
    parser.add_argument("--late", type=float, default=0, help="seconds before any truck tunes in")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as work:
        contacts = [contact for seed in args.seeds for contact in contact_s(args, seed, Path(work, str(seed)))]
    c50, c95, c99 = np.percentile(contacts, [50, 95, 99], method="inverted_cdf")
    print(f"C50 {c50:.1f}  C95 {c95:.1f}  C99 {c99:.1f}")


if __name__ == "__main__":
    main()
