#!/usr/bin/env python3
"""Cuts a few minutes out of a `day` scenario, to time the simulator with its yards already full.

The slice has no faults. It publishes the first revocation after a quarter of its length, and the first route ban after
two thirds.
"""

import argparse
import csv
import re
import shutil
from pathlib import Path

PUBLISHED_AT = {"revocations": 1 / 4, "route-bans": 2 / 3}


def cut_contacts(source: Path, target: Path, start_s: int, length_s: int) -> None:
    """A device has a link only if some row names both. One that meets nobody in the slice still beacons, so it gets a row alone."""
    with source.open(newline="") as rows_in, target.open("w", newline="") as rows_out:
        rows, writer = csv.reader(rows_in), csv.writer(rows_out)
        writer.writerow(next(rows))
        is_named: dict[tuple[str, str], bool] = {}
        for begin, end, link, channel, devices, loss in rows:
            begin_s, end_s = float(begin) - start_s, float(end) - start_s
            is_kept = begin_s < length_s - 1 and end_s > 0
            if is_kept:
                writer.writerow([f"{max(begin_s, 0):.3f}", f"{min(end_s, length_s):.3f}", link, channel, devices, loss])
            for device in devices.split():
                is_named[link, device] = is_kept or is_named.get((link, device), False)
        unnamed = (pair for pair, is_kept in is_named.items() if not is_kept)
        writer.writerows([length_s - 1, length_s, link, f"alone-{link}-{device}", device, ""] for link, device in unnamed)


def cut_tables(text: str, length_s: int) -> str:
    """Relies on the layout that cases.py writes: one blank line between tables."""
    tables, to_publish = [], dict(PUBLISHED_AT)
    for table in re.sub(r"duration_s = \S+", f"duration_s = {length_s}", text).split("\n\n"):
        if "at_s = " not in table:
            tables.append(table)
        elif (policy := re.search('class = "(.*)"', table)) and (share := to_publish.pop(policy[1], None)):
            tables.append(re.sub(r"at_s = \d+", f"at_s = {round(share * length_s)}", table))
    return "\n\n".join(tables)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("day", type=Path, help="a folder made by `cases.py make day`")
    parser.add_argument("out", type=Path)
    parser.add_argument("--start-s", type=int, default=7200)
    parser.add_argument("--length-s", type=int, default=600)
    args = parser.parse_args()
    shutil.copytree(args.day / "bundles", args.out / "bundles", dirs_exist_ok=True)
    cut_contacts(args.day / "contacts.csv", args.out / "contacts.csv", args.start_s, args.length_s)
    (args.out / "scenario.toml").write_text(cut_tables((args.day / "scenario.toml").read_text(), args.length_s))


if __name__ == "__main__":
    main()
