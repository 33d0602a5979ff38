#!/usr/bin/env python3
"""Compares a gateway's count of its guests with what a crowd of real nodes has active, on loopback.

Each report is set against the crowd's own record for the time that the command ran, and for the 0.1 s by which that
record trails. A count that lies between the two ends has no error.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from statistics import fmean
from typing import IO

MAX_ERROR_POINTS = 1
ISSUER, GATEWAY, API = "127.74.0.1:7400", "127.74.0.1:7402", "127.74.0.1:7401"
RELEASES = [
    ("urgent", 400, "--urgent"),
    ("routine", 3_000, ""),
    ("urgent", 12_000, "--urgent"),
    ("routine", 60_000, ""),
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("crowd", type=os.path.abspath, help="the example of that name")
    parser.add_argument("--trucks", type=int, default=3_000)
    parser.add_argument(
        "--threads",
        type=int,
        default=24,
        help="for the crowd; too few hold up its activations",
    )
    parser.add_argument("--seconds", type=int, default=40, help="for each release")
    args = parser.parse_args()
    with ExitStack() as stack:
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))

        def run(line: str) -> bytes:
            return subprocess.check_output(
                [args.program, *line.split()], stderr=subprocess.DEVNULL
            )

        def start(program: str, line: str, out: IO[str] | None = None) -> None:
            stack.callback(
                stack.enter_context(
                    subprocess.Popen([program, *line.split()], stdout=out)
                ).kill
            )

        def publish(size: int, flags: str) -> int:
            with open("list", "ab") as file:
                file.write(os.urandom(size))
            return int(
                json.loads(run(f"issuer publish issuer list list --json {flags}"))[
                    "version"
                ]
            )

        trust = "--trust issuer/trust.json"
        run("issuer init issuer --stamp-bits 8")
        run(f"device init gateway {trust}")
        publish(5_000, "")
        start(args.program, f"issuer run issuer --log off --link udp://{ISSUER}")
        start(
            args.program,
            f"device run gateway {trust} --log off --api {API} --link udp://{GATEWAY}?peer={ISSUER}",
        )
        record = stack.enter_context(open("record", "a+"))
        start(
            args.crowd,
            f"{trust} --gateway {GATEWAY} --bind 127.74.0.2:1024 --trucks {args.trucks} --threads {args.threads}",
            record,
        )
        time.sleep(args.seconds)
        counts: dict[int, list[tuple[float, float, int]]] = {}
        for _, size, flags in RELEASES:
            version, end = publish(size, flags), time.time() + args.seconds
            while (began := time.time()) < end:
                releases = json.loads(run(f"fleet report --json --from http://{API}"))[
                    "releases"
                ]
                current = sum(
                    it["guests"]["current"]
                    for it in releases
                    if it["version"] == version
                )
                counts.setdefault(version, []).append(
                    (began, time.time() + 0.1, current)
                )
                time.sleep(0.25)
        record.seek(0)
        activations = [json.loads(line) for line in record if '"activated"' in line]
    print(
        "release           true 99% after  worst error  mean error  over 1 point for  at the end"
    )
    last = []
    for (name, size, _), (version, reports) in zip(
        RELEASES, counts.items(), strict=True
    ):
        errors, done_s = [], []
        for began, ended, current in reports:
            own = [it for it in activations if it["version"] == version]
            least, most = (
                sum(it["trucks"] for it in own if it["unix_ms"] <= 1000 * at)
                for at in (began, ended)
            )
            errors.append(
                100 * (current - min(max(current, least), most)) / args.trucks
            )
            done_s.append(
                began - reports[0][0] if least >= 0.99 * args.trucks else float("inf")
            )
        over_s = args.seconds * fmean(abs(error) > MAX_ERROR_POINTS for error in errors)
        worst, mean = max(errors, key=abs), fmean(map(abs, errors))
        print(
            f"{name:8}{size:7} B {min(done_s):12.1f} s {worst:12.2f} {mean:11.2f} {over_s:15.1f} s {errors[-1]:11.2f}"
        )
        last.append(abs(errors[-1]))
    sys.exit(max(last) > MAX_ERROR_POINTS)


if __name__ == "__main__":
    main()
