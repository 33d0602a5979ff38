#!/usr/bin/env python3
"""The contact that a bundle needs on a 4 kbit/s beam if it has only its minimum share, since revocations take all the rest.

beam_minimum.py [--lab PROGRAM] [--seed N] [--kb N...] [--mtu N...] [--loss F] [--trucks N] [--jobs N]

Each cell is C50 / C99 / the slowest truck, for new trucks that listen a minute at a time. That share is right if the slowest
is a little under the promised 600 s. Whatever it has to spare is taken from revocations.
"""

from __future__ import annotations

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from beam import BURST_S, contact_at_activation_s
from cases import HOUR, KB, Plan, id_lists

BURSTS, MOST_AWAY_S = 12, 300
# By then the bundle is no longer news, which would get more than its minimum share.
FIRST_BURST_S = 2.1 * HOUR


def cell(args: argparse.Namespace, mtu: int, kb: float) -> str:
    with tempfile.TemporaryDirectory() as work:
        plan = Plan("beam-floors", Path(work), args.seed, 1, 1)
        starts = np.round(FIRST_BURST_S + np.cumsum(plan.rng.uniform(100, MOST_AWAY_S, (args.trucks, BURSTS)), axis=1), 2)
        plan.duration, plan.head["stamp_bits"] = float(starts.max()) + BURST_S, 4
        plan.devices("truck", "t", args.trucks, classes=["rules"])
        plan.link("sat", mtu=mtu, frame_overhead=20, loss=args.loss)
        plan.meet(FIRST_BURST_S, plan.duration, "sat", "issuer", "beam")
        plan.bundle("rules", plan.rng.bytes(round(kb * KB)), at_s=10)
        versions = id_lists(plan.rng, 400 * KB, 20)
        plan.bundle("revocations", next(versions))
        for at_s in range(round(FIRST_BURST_S), round(plan.duration), 600):
            plan.bundle("revocations", next(versions), at_s=at_s, urgent=True)
        contacts = contact_at_activation_s(args.lab, plan, starts, "rules")
    return "{:.0f} / {:.0f} / {:.0f}".format(*np.percentile(contacts, [50, 99, 100], method="inverted_cdf"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--lab", default="target/release/driftcast-lab")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kb", type=float, nargs="+", default=[0.4, 1.5, 6, 24, 85])
    parser.add_argument("--mtu", type=int, nargs="+", default=[200, 340, 1400])
    parser.add_argument("--loss", type=float, default=0.2)
    parser.add_argument("--trucks", type=int, default=300)
    parser.add_argument("--jobs", type=int, default=4, help="how many cells run at once")
    args = parser.parse_args()
    with ProcessPoolExecutor(args.jobs) as pool:
        rows = [pool.map(partial(cell, args, mtu), args.kb) for mtu in args.mtu]
        for mtu, row in zip(args.mtu, rows, strict=True):
            print(f"MTU {mtu:4}:", "   ".join(f"{kb:g} KB {it}" for kb, it in zip(args.kb, row, strict=True)), flush=True)


if __name__ == "__main__":
    main()
