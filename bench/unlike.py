#!/usr/bin/env python3
"""Scenarios unlike those of cases.py, each with the least contact that any protocol could need.

unlike.py [NAME...] [--lab PROGRAM] [--seed N] [--keep DIR]

A limit counts only the airtime of the bytes that must cross, at the link's loss. Discovery, signatures and proofs
are free in it.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from cases import HOUR, KB, LINKS, MB, Plan, id_lists, noise

STEP_BYTES = 380  # the information in 20 new ids of 16 bytes, and the places of 20 removed ones


def airtime(size: float, link: str, **changes: Any) -> float:
    spec = LINKS[link] | changes
    goodput = spec["rate_bps"] / 8 * spec["mtu"] / (spec["mtu"] + spec["frame_overhead"]) * (1 - spec["loss"])
    return float(size / goodput)


def depot(plan: Plan, trucks: int, holders: int, duration: float, until: float = 100, **v2v: Any) -> None:
    plan.duration = duration
    plan.devices("truck", "t", trucks)
    plan.devices("roadside", "r", holders)
    plan.link("depot")
    plan.link("v2v", **v2v)
    plan.meet(0, until, "depot", f"issuer r0..r{holders - 1}")


def convoy(plan: Plan) -> float:
    """Forty trucks in a line, each hearing only its two neighbours, with a holder at the front."""
    depot(plan, 40, 1, 1200)
    plan.meet(120, 1080, "v2v", "r0 t0")
    for truck in range(39):
        plan.meet(0, 1200, "v2v", f"t{truck} t{truck + 1}")
    plan.bundle("revocations", plan.rng.bytes(MB), at_s=10, urgent=True)
    return airtime(MB, "v2v")


def short_passes(plan: Plan) -> float:
    """Passes of 4 s at 35% loss in bursts, for a change to a list."""
    depot(plan, 100, 100, 3400, loss=0.35, loss_burst=4)
    for turn in range(160):
        for truck in range(100):
            plan.meet(120 + 20 * turn + plan.rng.uniform(0, 11), 4, "v2v", f"t{truck} r{(truck + turn) % 100}")
    versions = id_lists(plan.rng, 400 * KB, 20)
    plan.bundle("revocations", next(versions))
    plan.bundle("revocations", next(versions), at_s=10, urgent=True)
    return airtime(STEP_BYTES, "v2v", loss=0.35)


def far_behind(plan: Plan) -> float:
    """Trucks that hear only the satellite, and first do so 20 versions behind."""
    plan.duration = 6 * HOUR
    plan.devices("truck", "t", 100)
    plan.link("sat", mtu=340, frame_overhead=20)
    plan.meet(0, plan.duration, "sat", "issuer", "beam")
    for truck in range(100):
        for start in 1300 + np.cumsum(plan.rng.uniform(100, 1800, 30)):
            plan.meet(start, 60, "sat", f"t{truck}", "beam")
    versions = id_lists(plan.rng, 400 * KB, 20)
    plan.bundle("revocations", next(versions))
    for i in range(20):
        plan.bundle("revocations", next(versions), at_s=10 + 60 * i, urgent=True)
    return airtime(20 * STEP_BYTES, "sat", mtu=340, frame_overhead=20)


def satellite_region(plan: Plan) -> float:
    """One truck in ten has a dish, and passes on what it hears. Two ordinary classes share the beam."""
    plan.duration = 8 * HOUR
    plan.devices("truck", "t", 100)
    plan.link("sat", mtu=256)
    plan.link("v2v", loss_burst=4)
    plan.meet(0, plan.duration, "sat", "issuer t0..t9", "beam")
    for start in plan.rng.uniform(0, plan.duration, 4000):
        a, b = plan.rng.choice(100, 2, replace=False)
        plan.meet(start, plan.rng.uniform(4, 40), "v2v", f"t{a} t{b}")
    for policy, size, added in (("revocations", 400 * KB, 20), ("cargo-rules", 50 * KB, 10), ("tolls", MB, 100)):
        versions = id_lists(plan.rng, size, added)
        plan.bundle(policy, next(versions))
        for at in np.sort(plan.rng.uniform(600, 3 * HOUR, 3)):
            plan.bundle(policy, next(versions), at_s=round(at), urgent=policy == "revocations")
    return airtime(STEP_BYTES, "sat", mtu=256)


def slow_radio(plan: Plan) -> float:
    """Thirty devices on a 50 kbit/s radio with 240-byte frames need 50 KB of noise."""
    radio = {"rate_bps": 50_000, "mtu": 240, "frame_overhead": 20, "latency_ms": 20, "loss_burst": 2}
    depot(plan, 30, 2, 900, **radio)
    plan.meet(110, 790, "v2v", "r0 r1", "yard")
    for truck in range(30):
        plan.meet(plan.rng.uniform(120, 200), 700, "v2v", f"t{truck}", "yard")
    plan.bundle("revocations", plan.rng.bytes(50 * KB), at_s=10, urgent=True)
    return airtime(50 * KB, "v2v", **radio)


def mixed_mtu(plan: Plan) -> float:
    """A yard at MTU 1400 needs 4 MB of noise, in a fleet that also has a link of 240 bytes."""
    depot(plan, 50, 1, 730, loss_burst=4)
    plan.link("sat", mtu=240)
    plan.meet(0, 1, "sat", "issuer r0")
    plan.meet(120, 610, "v2v", "r0 t0..t49", "yard")
    plan.bundle("revocations", plan.rng.bytes(4 * MB), at_s=10, urgent=True)
    return airtime(4 * MB, "v2v")


def crashes_at_the_peak(plan: Plan) -> float:
    """Half of a yard, and then one of its two holders, lose power halfway through 4 MB."""
    depot(plan, 50, 2, 760)
    plan.meet(120, 640, "v2v", "r0 r1 t0..t49", "yard")
    versions = noise(plan.rng, 4 * MB)
    plan.bundle("revocations", next(versions))
    plan.bundle("revocations", next(versions), at_s=10, urgent=True)
    for at, devices in ((127, "t0..t24"), (129, "r0")):
        plan.tables.append(("[[faults]]", {"at_s": at, "devices": devices, "action": "power-loss", "for_s": 5}))
    return airtime(4 * MB, "v2v")


def busy_yard(plan: Plan) -> float:
    """Trucks come into a yard of 60 holders that is busy with maps and has liars in it, and need 200 KB."""
    depot(plan, 40, 60, 900)
    plan.meet(110, 790, "v2v", "r0..r59", "yard")
    for prefix, behaviour in zip("hij", ("greedy", "impersonate", "black-hole"), strict=True):
        plan.devices("truck", prefix, 1)
        plan.hostile(f"{prefix}0", behaviour, 1)
        plan.meet(110, 790, "v2v", f"{prefix}0", "yard")
    for truck in range(40):
        plan.meet(120 + 4 * truck, 620, "v2v", f"t{truck}", "yard")
    plan.bundle("maps", plan.rng.bytes(4 * MB), at_s=5)
    plan.bundle("revocations", plan.rng.bytes(200 * KB), at_s=10, urgent=True)
    return airtime(200 * KB, "v2v")


SCENARIOS: dict[str, Callable[[Plan], float]] = {
    build.__name__.replace("_", "-"): build
    for build in (
        convoy,
        short_passes,
        far_behind,
        satellite_region,
        slow_radio,
        mixed_mtu,
        crashes_at_the_peak,
        busy_yard,
    )
}


def run(name: str, lab: str, seed: int, folder: Path) -> bool:
    plan = Plan(name, folder, seed, 1, 1)
    limit = SCENARIOS[name](plan)
    plan.write()
    scenario, out = folder / "scenario.toml", folder / "out"
    subprocess.run([lab, "sim", scenario, "--out", out], capture_output=True, check=False)
    referee = [sys.executable, str(Path(__file__).with_name("referee.py")), str(scenario), str(out / "events.jsonl")]
    report = json.loads(subprocess.run([*referee, "--json"], capture_output=True, text=True, check=False).stdout)
    trucks = report.get("urgent", {}).get("truck", {})
    scores = ", ".join(f"{key} {trucks.get(key)}" for key in ("c50", "c99", "t99", "t99_limit"))
    print(f"{name}: {scores}; least contact {limit:.3f}; {'promises hold' if report['ok'] else report['summary']}")
    return bool(report["ok"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="*", metavar="NAME", help=", ".join(SCENARIOS))
    parser.add_argument("--lab", default="target/release/driftcast-lab")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="leave the scenarios and records here")
    args = parser.parse_args()
    if unknown := set(args.names) - set(SCENARIOS):
        parser.error(f"no such scenario: {', '.join(sorted(unknown))}")
    with tempfile.TemporaryDirectory() as work:
        held = [run(name, args.lab, args.seed, Path(args.keep or work, name)) for name in args.names or SCENARIOS]
    return 0 if all(held) else 1


if __name__ == "__main__":
    sys.exit(main())
