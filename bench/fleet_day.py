#!/usr/bin/env python3
"""Writes `day` for a run on many machines: 351 devices on each, real daemons, and two real issuers.

Each machine runs two daemons: one of its roadside units, and the truck that has the most contact among those that are
honest and face no scheduled fault. An urgent revocation comes early, and a second one while faults are in force.
"""

from __future__ import annotations

import argparse
from collections import Counter
from pathlib import Path

import cases

SCALE_OF_A_MACHINE = 0.3
SECOND_WIRES = "backhaul-2"


def reschedule(plan: cases.Plan, first_s: float, second_s: float) -> None:
    """Replaces the revocations with two at the given times."""
    replaced = [entry for entry in plan.tables if entry[1].get("class") == "revocations"]
    versions = cases.id_lists(plan.rng, 400 * cases.KB, 20)
    plan.bundle("revocations", next(versions))
    for at in (first_s, second_s):
        plan.bundle("revocations", next(versions), at_s=at, urgent=True)
    for entry in replaced:
        plan.tables.remove(entry)
        (plan.folder / entry[1]["file"]).unlink()


def count(plan: cases.Plan, prefix: str) -> int:
    return next(int(table["count"]) for _, table in plan.tables if table.get("prefix") == prefix)


def wire_second_issuer(plan: cases.Plan) -> None:
    """Gives the second machine three gateways of its own, since the first one's share its machine."""
    plan.tables.append((f"[links.{SECOND_WIRES}]", cases.LINKS["backhaul"]))
    for quarter in (1, 2, 3):
        plan.meet(0, plan.duration, SECOND_WIRES, f"issuer r{count(plan, 'r') * quarter // 4}")


def choose_daemons(plan: cases.Plan, machines: int) -> list[str]:
    counts = {prefix: count(plan, prefix) for prefix in "rt"}
    troubled = {name for _, table in plan.tables for name in table.get("devices", "").split()}
    contact: Counter[str] = Counter()
    for start, end, _, _, devices, _ in plan.rows:
        contact.update({name: round(end - start) for name in devices.split() if name not in troubled})
    chosen: dict[tuple[str, int], str] = {}
    for name, _ in contact.most_common():
        if name[0] in counts:
            chosen.setdefault((name[0], int(name[1:]) * machines // counts[name[0]]), name)
    return sorted(chosen.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--machines", type=int, required=True)
    parser.add_argument("--minutes", type=float, default=20)
    parser.add_argument("--revocations", type=float, nargs=2, default=[60, 150], metavar="SECONDS")
    parser.add_argument("--issuers", type=int, choices=[1, 2], default=2)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    plan = cases.Plan("fleet-day", args.folder, args.seed, SCALE_OF_A_MACHINE * args.machines, args.minutes / 60)
    cases.day(plan)
    reschedule(plan, *args.revocations)
    issuers = [["backhaul", "sat"]]
    if args.issuers == 2:
        wire_second_issuer(plan)
        issuers = [["backhaul"], [SECOND_WIRES, "sat"]]
    daemons = choose_daemons(plan, args.machines)
    plan.tables.append(("[fleet]", {"daemons": " ".join(daemons), "issuers": issuers}))
    plan.write()
    print(args.folder / "scenario.toml")


if __name__ == "__main__":
    main()
