#!/usr/bin/env python3
"""Runs every case of cases.py side by side, and fails if one breaks a promise or is slower than it may be.

A case is held to its target on seeds 1, 2 and 3, unless the list gives it other seeds or a ceiling.
"""

import argparse
import dataclasses
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import cases

SEEDS = [1, 2, 3]


def run(lab: Path, job: tuple[str, int, dict[str, float], dict[str, Any]]) -> bool:
    name, seed, size, ceilings = job
    case = dataclasses.replace(cases.CASES[name], **ceilings)
    began = time.monotonic()
    with tempfile.TemporaryDirectory() as work:
        scenario, out = cases.make(name, Path(work), seed, **size), Path(work, "out")
        # Stopping once every device has every bundle changes no score, but a flood is judged by its totals.
        early = [] if case.signature_checks else ["--stop-early"]
        done = subprocess.run([lab, "sim", scenario, "--out", out, *early], capture_output=True, text=True, check=False)
        has_run = done.returncode == 0
        missed, c99 = cases.shortfalls(case, scenario, out / "events.jsonl") if has_run else ([], None)
    if not has_run or "does not know" in done.stderr:
        missed.append(f"the simulator said: {(done.stderr + done.stdout).strip()[-2000:]}")
    verdict = f"FAILED: {'; '.join(missed)}" if missed else f"under the ceilings {ceilings}" if ceilings else "met"
    print(f"{name}, seed {seed}: C99 {c99} s, {verdict}, in {time.monotonic() - began:.0f} s", flush=True)
    return not missed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("lab", type=Path, help="the driftcast-lab program")
    parser.add_argument("list", type=Path, help="a TOML file with a table for each case that has seeds or ceilings")
    parser.add_argument("only", nargs="*", help="the cases to run; the default is all")
    parser.add_argument("--short", action="store_true", help="run one seed of each case, and none that the list marks `is_long`")
    args = parser.parse_args()
    listed = tomllib.loads(args.list.read_text())
    if unknown := {*listed, *args.only} - set(cases.CASES):
        parser.error(f"no case is named {', '.join(sorted(unknown))}")
    jobs = []
    for name in args.only or listed | cases.CASES:
        ceilings = dict(listed.get(name, {}))
        seeds, is_long = ceilings.pop("seeds", SEEDS), ceilings.pop("is_long", False)
        size = {key: ceilings.pop(key) for key in ("scale", "hours") if key in ceilings}
        if args.short:
            seeds = [] if is_long else seeds[:1]
        jobs += [(name, seed, size, ceilings) for seed in seeds]
    # The cases run in virtual time, so they give way to tests, which do not.
    os.nice(19)
    with ProcessPoolExecutor() as pool:
        return 0 if all(list(pool.map(partial(run, args.lab), jobs))) else 1


if __name__ == "__main__":
    sys.exit(main())
